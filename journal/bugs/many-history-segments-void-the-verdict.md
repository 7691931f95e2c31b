# About 1,000 checkpoints between two checks voided the verdict

- **Found by** a model tester of the limits, with `ulimit -n 1024`.
- **Cause.** A check opens all segments of its window, and each checkpoint ends one.
- **Fix.** `up` raises the soft limit of open files to the hard one, which it already did. A backup on one machine no longer ends a segment. With a hard limit as low, the verdict is still `no_verdict`.
- **Cost.** None.
- **Test:** `test_verdict_covers_more_segments_than_the_soft_limit_of_open_files` in `test_storage_limits.py`. It fails with release 0.4.0.
