# A plug-in's failure in `inprocess` left no report

- **Found by** the model that wrote the plug-ins, as a documented limit.
- **Symptom:** exit status 3, with the cause only on standard error.
- **Cause:** the controllers called the plug-in on the simulator's threads.
- **Fix:** `run`, `host` and `replay` give the controllers that have a plug-in a process each, also in `inprocess`. Repeating a failed run in `lockstep` would cost a healthy one nothing, but a failure that does not repeat would then end in `pass`.
- **Cost:** 1 plant second with the example in every unit and `--jobs 4`, three alternating runs on 32 cores at a load of 60: 4 units took 0.33 to 0.51 s and now 0.77 to 1.32 s, and 40 units 1.3 to 1.5 s and now 3.7 to 4.3 s. The digests are equal. Campaigns, sweeps and runs without a plug-in are unchanged.
- **Test:** `test_failure_has_the_same_report_in_both_runtimes`.
