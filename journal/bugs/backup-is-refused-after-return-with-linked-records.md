# A backup is refused after a return if `records` was a link

**Open.** No fix was tried.

- **Found by** the model that tested the last fixes of volumes, backups and waiting writes. Live backups fail with "the volume is absent". 0.4.0 wrote them.
- **Cause,** by reading. The return replaces that link by a directory, and the list of volumes still has it.
- **Possible fix.** List only the volumes that a return keeps.
- **Test,** expected to fail: `test_backup_is_refused_after_return_with_linked_records.py` in `tests/known_bugs`.
