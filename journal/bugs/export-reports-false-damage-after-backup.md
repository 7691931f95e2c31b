# After a backup, `export` of a killed plant reported damage that did not exist

- **Found by** a model tester of the operator's tools: exit status 3.
- **Cause.** Retention deletes the index log of a segment that a checkpoint still needs.
- **Fix.** Recovery skips the leading closed segments without a log that a gap follows.
- **Test:** `test_export_after_a_kill_skips_the_segments_that_only_a_checkpoint_has_kept` in `test_snapshot_returns.py`.
- **Cost.** None.
