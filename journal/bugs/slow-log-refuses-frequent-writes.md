# On a slow log, most of a unit's frequent writes were refused

- **Found by** the model that tested the last fixes of volumes, backups and waiting writes. With syncs of 300 ms and 40 writes a second, 11 to 14 of 320 were acknowledged; 0.4.0 acknowledged all.
- **Cause.** [A queue of superseded writes expired](second-stall-lets-timed-out-writes-revert.md) as a whole, because a gateway could take longer for it than the gap to the next write.
- **Fix.** [The gateway is told](../order-of-requests.md#writes-that-are-already-in-a-gateway) which of its writes are overtaken, so the queue need not expire. All 320 are acknowledged.
- **Cost.** None beyond that of the notices.
- **Test.** `test_steady_writes_do_not_supersede_each_other_while_the_log_is_slow[300-0.025]`. `test_burst_that_waits_for_a_slow_log_does_not_replace_a_later_write` still passes unchanged.
