# `export` of a killed plant omitted the rows before the checkpoint from which it had continued

- **Found by** a model tester of the operator's tools: exit status 3, and an acknowledged setpoint was missing.
- **Cause.** A checkpoint has no index logs, and recovery found blocks only through those.
- **Fix.** For the leading segments without a log, recovery reads the index at the segment's end. That also opens what release 0.4.0 has left, which adding the logs to checkpoints would not.
- **Test:** `test_export_after_a_return_and_a_kill_has_the_rows_before_the_snapshot` in `test_snapshot_returns.py`.
- **Cost.** If retention has already deleted older segments, the export starts up to two blocks later than it could.
