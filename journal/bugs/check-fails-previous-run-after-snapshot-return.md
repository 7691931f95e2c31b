# After a return to a snapshot, `check operator/previous` failed a run that had passed

- **Found by** a model tester of the operator's tools: `fail` or `undecided`.
- **Cause.** Earlier runs read their records from the plant's present disks.
- **Fix.** The return points their links to the ended run's disks.
- **Test:** `test_earlier_runs_keep_their_records_and_no_run_replaces_an_ended_one` in `test_snapshot_returns.py`.
- **Cost.** Deleting that ended run also takes the earlier runs' record files.
