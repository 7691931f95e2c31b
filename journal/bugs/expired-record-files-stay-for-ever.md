# A stop during a large deletion left the files on disk for ever

- **Found by** a model tester of the limits: 7,550 of 9,600 files stayed in each archive.
- **Cause.** The entries left the index 16 times as fast as their files, and nothing looked at files without an entry.
- **Fix.** An entry now [leaves with its files](mass-retention-blocks-new-records.md). At boot, files without an entry are deleted if the retention rule expires their record, which also repairs what 0.4.0 left. Others stay, because the index may have been lost.
- **Tests:** `test_next_run_completes_an_interrupted_deletion` and `test_files_without_an_entry_are_deleted_only_if_they_have_expired`.
- **Cost.** An archive lists its directory at boot; not timed.
