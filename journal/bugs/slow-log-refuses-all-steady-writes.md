# With a slow log, steady writes superseded each other without end

- **Found by** the model that tested [the expiry of waiting writes](timed-out-write-replaces-newer-acknowledged-setpoint.md), which caused it. No release has it. With syncs of 150 ms and 10 writes a second, 4 of 100 were acknowledged.
- **Cause.** Each write waited for over 250 ms, so the next one expired it.
- **Fix.** A write expires only if it has waited twice as long as the last commit took. Otherwise the later write is ordered up to 40 cycles after it.
- **What failed.** The log's average commit time needs 30 commits to follow such a change, and gave 8 of 100.
- **Test:** `test_steady_writes_do_not_supersede_each_other_while_the_log_is_slow`.
- **Cost.** A later write can wait 40 cycles.
