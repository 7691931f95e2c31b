# An archive that repaired a lost index deleted records that had not expired

- **Found by** the model that tested [the deletion of files without an entry](expired-record-files-stay-for-ever.md), which caused it. No release has it. 219 of 1,600 records were deleted.
- **Cause.** Such files wait in the list of expired records, and were tested for expiry only if they still had no entry at their turn. The repair had restored the entry by then.
- **Fix.** Every record is tested again just before its deletion.
- **Test:** `test_repair_of_a_lost_index_deletes_no_record_that_has_not_expired`.
- **Cost.** None known; not timed.
