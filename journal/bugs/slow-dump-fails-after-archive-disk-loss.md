# A very slow dump fails `records` after the loss of an archive's disk

**Open.** No fix was tried.

- **Found by** the model that tested the last fixes of volumes, backups and waiting writes. At `dump_rate_mbit_s = 1`, two triggers exceed their limit by 2%. 0.4.0 does the same.
- **Cause,** by reading. Not established.
- **Possible fix.** None yet.
- **Test,** expected to fail: `test_slow_dump_fails_after_archive_disk_loss.py` in `tests/known_bugs`.
