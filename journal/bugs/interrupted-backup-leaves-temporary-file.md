# An interrupted `backup` left its temporary file

- **Found by** a model tester of the fixes to backups. It was a regression.
- **Cause.** Only a destructor deleted the file, and a signal runs none.
- **Fix.** The file is opened with `O_TMPFILE` and linked when it is complete. On a file system without that flag, such as NFS or FAT, the named file still remains after a signal.
- **Test:** `test_killed_backup_leaves_no_file` in `test_backup_content.py`.
- **Cost.** None.
