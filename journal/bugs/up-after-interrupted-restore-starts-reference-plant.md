# After an interrupted `restore`, `up` started the reference plant in its directory

- **Found by** a model tester in the role of a user: 40 units, and no user or record.
- **Cause.** `up` ignored the unfinished restore.
- **Fix.** `restore` has one commit point. `up` completes a restore that has passed it, and otherwise refuses the directory.
- **Test:** `test_file_fault_leaves_a_whole_result_or_none` in `test_backup_content.py`.
- **Cost.** A restore syncs each file, and needs twice the space on a file system without hard links.
