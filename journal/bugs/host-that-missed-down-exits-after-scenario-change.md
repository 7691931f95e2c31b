# A host that missed `down` exited when the next run had another scenario

- **Found by** a model tester (several hosts).
- **How it showed.** The host exited with 2, and asked for a `down` that had already happened.
- **Cause.** It tolerated one rejected checkpoint. It rejected its own, and then the others' last one of the ended run.
- **Fix.** Only a checkpoint of the run that the others are computing counts towards that limit.
- **Test.** `test_host_that_missed_down_joins_a_run_with_another_scenario`.
- **Cost.** None.
