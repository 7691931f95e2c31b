# Sustained triggers every few milliseconds delay the outcomes

**Found by** a model that tested large archives.

**How it shows.** With `post_trigger_ms = 10` and no fault, triggers every 12 ms on 8 units give `stalled` for those after 10 s, and every 6 ms on one unit for those after 3.7 s.
For 19 s, every 12 ms on one unit and every 50 ms on 8 pass.

**The verdict is right.** The promise has no premise on the trigger rate, and the samples of the 8 units need only 8 Mbit/s. The losses as `spool_full` are allowed, but their late outcomes are not.

**Cause,** by reading. An archive opens at most one transfer for each sensor in a round of 10 cycles, oldest first, also for a record that the sensor could not keep. Faster triggers
make the queue grow.

**Fix.** A sensor now reports [many skipped triggers in one message](trigger-backlog-loses-new-records.md). Both cases above pass.

**Test:** `test_sustained_triggers_get_their_outcomes_within_the_time_limit`.
