# `peerex records` took quadratic time

- **Found by** a model tester of the limits: 5.3 s for 38,400 records, and minutes for 262,144.
- **Cause.** Each page and each download read and sorted both indices.
- **Fix.** A gateway keeps its index until a file's inode, size or change time differs. It does not trust a change time of the last 20 ms. A download finds its record by bisection.
- **Cost.** The index stays in memory, 140 bytes for each copy. While records arrive, each page still reads the indices.
- **Test:** `test_requests_for_records_read_the_indices_only_after_a_change` in `test_storage_limits.py`.
