# A host that waits for the others blocks every host's backup

**Open.** No fix was tried.

- **Found by** the model that tested the last fixes of volumes, backups and waiting writes. After `down`, one host starts alone, and `backup` fails on all three. 0.4.0 wrote it on the two stopped ones.
- **Cause,** by reading. A host that answers counts as a running plant.
- **Possible fix.** Have it answer with its run's number.
- **Test,** expected to fail: `test_waiting_host_blocks_all_backups.py` in `tests/known_bugs`.
