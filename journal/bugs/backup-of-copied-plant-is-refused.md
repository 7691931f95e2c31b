# The backup of a copied plant is refused

**Open.** No fix was tried.

- **Found by** the model that tested the last fixes of volumes, backups and waiting writes. It needs a volume of the original that had no files. The message names the remedy. 0.4.0 wrote the backup.
- **Cause,** by reading. The copy has the original's list of volumes, and an empty directory looks unmounted.
- **Possible fix.** List no volume without files.
- **Test,** expected to fail: `test_backup_of_copied_plant_is_refused.py` in `tests/known_bugs`.
