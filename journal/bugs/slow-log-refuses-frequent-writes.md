# On a slow log, most of a unit's frequent writes are refused

**Open.** No fix was tried.

- **Found by** the model that tested the last fixes of volumes, backups and waiting writes. With syncs of 300 ms and 40 writes a second, 11 to 14 of 320 were acknowledged; 0.4.0 acknowledged all.
- **Cause,** by reading. [A queue of superseded writes expires](second-stall-lets-timed-out-writes-revert.md) as a whole. That fix stays, because the loss of a setpoint was worse.
- **Possible fix.** Have the gateway order its queue by arrival, so that no write needs to expire.
- **Test,** expected to fail: `test_slow_log_refuses_frequent_writes.py` in `tests/known_bugs`.
