# The backup of a copied plant was refused

- **Found by** the model that tested the last fixes of volumes, backups and waiting writes. It needs a volume of the original that had no files. 0.4.0 wrote the backup.
- **Cause.** The copy had the original's list of mounts, and an empty directory looked unmounted.
- **Fix.** A stopped plant [lists the directories that have files](backup-omits-volume-mounted-after-last-start.md). The copy of a killed plant still has the list of mounts; the message names the remedy.
- **Cost.** None.
- **Test:** `test_backup_of_a_copy_needs_no_empty_volume_of_the_original` in `test_backup_content.py`.
- **Open:** the copy of a killed plant, for which no fix was tried. `tests/known_bugs/timing/test_copy_of_killed_plant_is_refused_backup.py` is expected to fail.
