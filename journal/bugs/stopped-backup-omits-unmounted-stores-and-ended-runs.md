# A stopped plant's backup lacked the stores or the ended runs of an unmounted volume

- **Found by** a model tester of the fixes to backups: the command exited with 0, and the restored unit did not start.
- **Cause.** An empty mount point looks like a directory without data. Only the archives and the audit log had other files that contradict that.
- **Fix.** Each `up` and each return lists the data directories that are volumes in `operator/volumes.json`, and a backup fails if one of them is now an empty, ordinary directory. It also fails if no controller of a unit has a file.
  Refusing every empty directory was rejected: a fault can erase a node's disk, and the operator may delete all ended runs.
- **What remains.** A volume that was first mounted after the latest start was in no list, until [a later fix](backup-omits-volume-mounted-after-last-start.md).
- **Tests:** `test_backup_fails_while_a_volume_of_the_latest_run_is_unmounted` and `test_backup_fails_if_no_controller_of_a_unit_has_a_store` in `test_backup_content.py`.
- **Cost.** One new file, only in a plant with volumes, and four `statx` calls for each node at a start.
