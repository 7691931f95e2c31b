# A stopped founder's backup has old data while added hosts run

**Open.** No fix was tried.

- **Found by** the model that tested the last fixes of volumes, backups and waiting writes. The backup had 1.01, and the added hosts had acknowledged 1.02. 0.4.0 does the same.
- **Cause,** by reading. It asks only the hosts of its placement file.
- **Possible fix.** Also ask the hosts of its stored agreement.
- **Test,** expected to fail: `test_backup_of_stopped_host_misses_added_hosts.py` in `tests/known_bugs`.
