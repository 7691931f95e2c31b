# `up` refused an absent audit volume or an unreadable `settled.bin`

- **Found by** a model tester of the changes to run starts and the audit log.
- **Symptom.** On one machine, `up` exited with 3 where 0.4.0 had regulated.
- **Cause.** Errors no longer count as missing files, and these two readers did not handle them.
- **Fix.** Both start, and neither writes a file that it has not read. The audit log keeps its entries in memory, reports `audit_error` and refuses changes of users. `down` appends the entries with new ids if the directory is back; during the run, the gateways' attempts still hold the old ids. `settled.bin` gets a warning. The same mistake elsewhere: the writer's repair overwrote the log of a volume that was mounted during a run, and now reports an error instead (`test_log_of_a_volume_that_is_mounted_late_is_not_overwritten`).
- **Test.** `test_plant_starts_without_its_audit_volume_and_overwrites_nothing` in `tests/system/test_audit_faults.py`, and `test_plant_starts_with_an_unreadable_list_of_settled_records_and_keeps_it` in `tests/system/test_run_starts.py`.
- **Cost.** Named users need a restart once the volume is back.
