# `up` failed on a disk without free inodes

- **Found by** a model tester of disk faults.
- **Cause.** The reserve for a start had only blocks.
- **Fix.** It also has 120 empty files, of which each start deletes 24.
- **Cost.** 120 inodes, and as many system calls once the plant is ready.
- **Test:** `test_up_starts_without_free_inodes` in `test_storage_limits.py`.
