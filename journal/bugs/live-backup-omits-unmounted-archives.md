# A live backup lacked the records of archives whose volume had been unmounted

- **Found by** a model tester of the fixes to backups: it had 0 of 12 record copies.
- **Cause.** The checkpoint read the empty mount points, and only a stopped plant's backup looked for missing disks.
- **Fix.** After the checkpoint, each directory of [`operator/volumes.json`](stopped-backup-omits-unmounted-stores-and-ended-runs.md) must still be a volume. Files in it prove nothing, because the node can have written them to the mount point.
- **Test:** `test_backup_fails_while_a_volume_of_the_latest_run_is_unmounted` in `test_backup_content.py`.
- **Cost.** Two `statx` calls for each volume.
