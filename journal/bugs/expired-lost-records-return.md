# Expired lost records were listed again after both archives were wiped

- **Found by** a model that tested the records: the list had 18 rows instead of 12.
- **Cause.** The list omitted an expired row of `unarchived.bin` only while an archive's index had enough newer outcomes.
- **Fix.** Newer records that were erased with the archives count too.
- **Cost.** None.
- **Test:** `test_expired_records_stay_unlisted_after_both_archives_are_wiped` in `test_record_integrity.py`.
