# A large archive delayed the second copy after an archive's restart

- **Found by** a model that tested large archives: with 76,800 records, a copy took 2,714 ms, and the limit was 2,077.
- **Cause.** No repair started until the peer's whole index was read, oldest first, at about 30 entries in a cycle.
- **Fix.** An archive whose reader is over 8,192 entries behind uses a quarter of each reply for its newest 8,192, newest first, and the reader repairs those during its read. Such pages name a revision that no reader expects, so the format is the same.
- **Cost.** Reading a large index takes about 0.3 s longer.
- **Test:** `test_a_restarted_archive_copies_new_records_within_the_time_limit` in `test_record_time_limits.py`.
