# Another program or plug-in recomputed an unfinished run of several hosts

- **Found by** two models that tested upgrades and plug-ins.
- **Symptom:** hosts that had stopped without `down` started with another release before their first checkpoint, or with a rebuilt plug-in and `--set plugin_checksums=any`. They recomputed the log with the new code. Either all diverged alike and `down` gave `pass` for a history that never ran, or two exited with the advice to erase their disks.
- **Cause:** only a checkpoint's header named the program, and a run's initial state is no such checkpoint. Nothing compared the loaded plug-ins with the run's.
- **Fix:** `run_start.json` has the program's checksum. `validate_run_start`, which every continuation passes before it changes a file, compares that and the scenario's `plugin_checksums`. The host exits with 2, and advises `down` with the earlier code.
- **Cost:** a new member of `run_start.json`, which release 0.4.0 ignores. An unfinished run of 0.4.0 is now refused without a checkpoint too. A run that a defect of the program stops at one cycle can no longer be continued with a corrected program in its first minute either.
- **Test:** `test_other_code_does_not_continue_a_run_without_a_checkpoint`.
