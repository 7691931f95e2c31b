# After a gateway's pause, an undeclared retry replaced a newer setpoint

- **Found by** a model tester of the clients: 8 of 8 tries.
- **Cause.** The id was recorded with a version of the time of the resume, which is above those of the setpoints that the other gateway had acknowledged in the pause.
- **Fix.** An attempt that was read late, or that no step has answered in time, is stored with the unit's version at its arrival, as those of a stall already were.
- **Test:** `test_retry_of_an_attempt_that_was_read_after_a_pause_replaces_no_newer_setpoint`. Without a newer setpoint, the retry is still applied.
- **Cost.** One synced write before that `unknown`.
