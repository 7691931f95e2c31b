# `run --force` erased the only copy of an ended run's records

- **Found by** a model tester of the operator's tools: the plant then listed none of six records.
- **Cause.** Only a link to a plant's `nodes/` marked a directory as the plant's.
- **Fix.** An output below a plant's `operator/ended` or `operator/snapshots` is refused. An ended run also has a marker file, which protects it on another volume.
- **Test:** `test_earlier_runs_keep_their_records_and_no_run_replaces_an_ended_one` in `test_snapshot_returns.py`.
- **Cost.** None.
