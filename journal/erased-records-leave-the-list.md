# Records left the list when both archives were wiped

**Found by** a model that tested the console.

**Symptom.** After a wipe of both archives in a later run, 294 records had no row.

**Cause.** Only the archives' indices knew the outcomes of earlier runs.

**Fix.** The simulator notes which archives have reported each of the newest 65,536 outcomes. When a lost disk held the last copy, the
record enters `unarchived.bin` as lost with `disk_error`, unless retention may have deleted it. Directories that are deleted while the plant
is stopped leave no trace, and their records are not listed.

**Test.** `tests/system/test_record_integrity.py`: `test_only_the_records_that_no_archive_has_after_a_lost_disk_are_listed_as_lost`, which
failed without the fix.
