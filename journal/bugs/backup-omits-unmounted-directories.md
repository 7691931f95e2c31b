# A backup silently omitted archives and the audit log whose volume was absent

- **Found by** a model tester of the public interfaces: exit status 0, with no record and no user.
- **Cause.** A dangling link counted as an empty directory.
- **Fix.** A dangling link is an error. So is an empty mount point of `nodes/`, of the audit log, or of an archive that `settled.bin` says has records. That of a single other node still counts as a lost disk.
- **Test:** `test_backup_fails_without_a_volume` in `test_backup_content.py`.
- **Cost.** A stopped plant whose archive is really lost must run once before its backup.
