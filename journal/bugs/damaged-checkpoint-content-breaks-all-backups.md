# One damaged copy in `checkpoints/contents` spoiled all later snapshots and backups

- **Found by** a model tester of the operator's tools: a confirmed snapshot was unusable, and every backup failed until the next `up`.
- **Cause.** The store trusted each file that it had once written.
- **Fix.** A snapshot compares every copy with its original. Any checkpoint rewrites a copy that is missing, or that a read has found damaged. A backup on one machine no longer uses the copies.
- **Cost.** A snapshot reads all records twice.
- **Test:** `test_damaged_copy_of_a_record_spoils_no_later_snapshot_or_backup` in `test_live_backups.py`.
