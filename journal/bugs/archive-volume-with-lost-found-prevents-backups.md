# An ordinary account could not back up a plant with an archive on an ext4 volume

- **Found by** a model tester: every backup and snapshot failed.
- **Cause.** Each walk of a directory entered `lost+found`, which only root can read.
- **Fix.** They all skip it.
- **Test:** `test_backup_with_files_that_the_plant_has_not_written_is_restorable_or_refused` in `test_backup_content.py`.
- **Cost.** None.
