# An operator's file in an archive made a backup unrestorable, or impossible

- **Found by** a model tester: `restore` refused a file that `backup` had written.
- **Cause.** Only `restore` limited an entry to 1 GiB, and a name outside ASCII counted as an error.
- **Fix.** `backup` refuses a larger file by its name, and stores names as bytes.
- **Test:** `test_backup_with_files_that_the_plant_has_not_written_is_restorable_or_refused` in `test_backup_content.py`.
- **Cost.** Such a large file must be moved before a backup.
