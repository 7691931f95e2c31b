# `backup` reported success but left no file, if the plant had its own mounts

- **Found by** a model tester: exit status 0 without the file.
- **Cause.** The plant opened the path, which named another file for it.
- **Fix.** The command creates, syncs and names the file, and gets its content from the plant.
- **Test:** `test_backup_is_written_in_the_mount_namespace_of_its_command` in `test_backup_content.py`.
- **Cost.** The file belongs to the caller. The `backup` command of release 0.4.0 cannot back up a newer running plant.
