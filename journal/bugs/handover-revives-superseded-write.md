# After a handover, a timed-out write replaced its client's next setpoint

- **Found by** a model tester of the clients, and predicted by the design review: 5 of 5 tries with SIGTERM or `drain` during a brief fault of a follower's link.
- **Cause.** Each epoch's sequencer began with an empty table of the units' newest writes, and the follower forwarded its waiting write again.
- **Fix.** Each replica notes, in its own clock, when it executed each unit's last write, and a new sequencer starts from that. See [the design](../order-of-requests.md).
- **Test:** `test_write_that_waits_at_a_cut_off_host_does_not_replace_a_later_one[True]`.
- **Cost.** If the new executor lagged by over 250 ms, a write that waited during the handover can be refused needlessly.
