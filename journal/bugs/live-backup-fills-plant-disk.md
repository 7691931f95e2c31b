# A live backup filled the plant's own disk

- **Found by** a model tester of the operator's tools: the backup failed, and so did the plant's writes.
- **Cause.** It first stored a checkpoint, with a copy of every record.
- **Fix.** On one machine it [stores nothing](../backups-and-snapshots.md#a-live-backup-without-a-stored-checkpoint). Other checkpoints fail before they take the disk's last sixteenth, or 512 MiB.
- **Cost.** It reads each record twice, and has the spools in memory. It fails if both archives lose their disks meanwhile, or if over 1 GiB of records are deleted.
- **Test:** `test_backup_needs_no_space_and_a_snapshot_does_not_take_the_last` and `test_backup_has_the_records_that_are_deleted_while_it_is_written` in `test_live_backups.py`.
