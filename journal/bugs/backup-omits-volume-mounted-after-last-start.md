# A backup omitted data that had moved to a volume since the latest start

- **Found by** a model tester of the fixes to backups: with that volume absent, the command exited with 0, and the backup lacked the ended runs.
- **Cause.** `operator/volumes.json` listed where the data was mounted, and not where there was data.
- **Fix.** The end of a run lists each data directory that has files, and a backup fails if one of them is empty. Only while the nodes can change their directories does the file list mounts instead.
  `operator/ended/.volume` keeps that directory from being empty when the operator deletes all ended runs.
  Such a marker in each node's directory would replace the list, but the nodes, their checkpoints and the loss of a disk all treat every file there as the node's.
- **Cost.** One small write at each start and stop. A stopped plant from whose node the operator has deleted every file needs a run, or the deletion of the list, before its backup.
- **Test:** `test_backup_fails_without_a_volume_that_no_run_has_seen` in `test_backup_content.py`.
