# A backup was refused after a return if `records` was a link

- **Found by** the model that tested the last fixes of volumes, backups and waiting writes. Live backups failed with "the volume is absent". 0.4.0 wrote them.
- **Cause.** Continuing from a checkpoint deleted every symbolic link in a node's directory, and so moved the records from their volume to the plant's disk.
- **Fix.** It keeps the link `records`. The list of volumes names a link's target, because the loss of a node's disk still deletes the link.
- **Cost.** None.
- **Test:** `test_return_to_a_snapshot_keeps_the_link_to_the_records_of_an_archive` in `test_backup_content.py`.
