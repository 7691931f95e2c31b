# The retry of a write that waited in a pause behind 256 others replaced a newer setpoint

- **Found by** the model that tested the fixes of [overload](overloaded-attempt-is-not-recorded.md) and of [pauses](attempt-read-after-pause-lets-retry-revert.md).
- **Cause.** A request beyond the port's limit returned before the code that stores a late attempt with the version at its arrival.
- **Fix.** It takes the same path as any other attempt that writes nothing.
- **Test:** `test_retry_of_an_attempt_that_was_read_after_a_pause_replaces_no_newer_setpoint`, with 300 writers.
- **Cost.** None known; not timed.
