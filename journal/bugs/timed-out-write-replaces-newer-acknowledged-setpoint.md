# On several hosts, a timed-out write replaced its client's next setpoint

- **Found by** a model tester that checked clients' records: 16 of 16 tries with 0.7 s of packet loss at the executor.
- **Cause.** The sequencer decided whether a write was superseded when it appended the write. While the plant waited for the log, the old and the new write got one cycle, and gateway2's index won.
- **Fix.** The decision stays open until the plant may compute the write's cycle. A later write makes the sequencer log an expiry for that cycle, before the later write itself. See [the design](../order-of-requests.md).
- **Test:** `test_write_that_waits_for_the_log_is_superseded_by_a_later_one`. Without the waiting read it also failed on 8012e8ca, which the report had not shown.
- **Cost.** One more log entry for each superseded write. The format is unchanged.
