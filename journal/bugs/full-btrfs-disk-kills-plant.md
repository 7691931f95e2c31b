# A full Btrfs disk killed the plant

- **Found by** a model that tried the untested leads: the simulator died of SIGBUS, without a verdict.
- **Cause.** The history's buffers are a shared mapping of a file. A copy-on-write file system needs a new block for a store after each writeback, and reports its lack as SIGBUS.
- **Fix.** `MappingGuard` handles that signal by making the mapping private, with its content.
- **What failed.** `FS_NOCOW_FL` avoids the signal, but on a full disk each page fault then flushes the file, which protects the other pages again: the plant did not advance by one cycle in 2 s.
- **Cost.** If the plant is then killed, the rows in its buffers are lost, and `export` reports that.
- **Test:** `test_plant_continues_on_a_full_btrfs_disk` in `test_storage_limits.py`.
