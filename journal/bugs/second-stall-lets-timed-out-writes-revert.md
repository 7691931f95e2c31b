# After a slow commit, a burst of timed-out writes replaced a later setpoint

- **Found by** the model that tested [the gap for a slow log](slow-log-refuses-all-steady-writes.md): 5 of 6 tries with 100 writes and syncs of 300 ms, and 3 of 6 with a link that flapped twice. Release 0.4.0 has it too.
- **Cause.** After one slow commit, waiting writes were ordered by a gap instead of expired. A gateway needs more than those 40 cycles for a queue of 100.
- **Fix.** The gap is used only while it has four cycles for each superseded write of the unit. Otherwise they expire.
- **Test:** `test_burst_that_waits_for_a_slow_log_does_not_replace_a_later_write`. With Modbus writes, which need no binding, my first version passed without the fix.
- **Cost.** On a log that needs over 250 ms, a unit that gets dozens of writes a second had most of them refused. [Another rule](slow-log-refuses-frequent-writes.md) has therefore replaced this one.
