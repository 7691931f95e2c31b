# A kill during the first start after an upgrade or a restore erased a host's share

- **Found by** a model tester (the operator's tools).
- **How it showed.** The first executor was killed while it rebuilt `nodes/`. Its successor collected the emptied directory, and all hosts ended without records.
- **Cause.** The share was replaced before any other host had the merged state, and was served from where it was being replaced.
- **Fix.** Before a host first follows a run, it copies its share to `operator/share`. It serves that until a run has ended; see [the design](../directory-changes.md).
- **Test.** `test_successor_of_a_killed_first_executor_gets_its_share`, and `test_file_faults.py`. The first also showed that an executor without a checkpoint waited for ever in the first run; it now collects the shares again.
- **Cost.** Until the first `down`, a second copy of the share, whose records are hard links unless they are on another file system.
