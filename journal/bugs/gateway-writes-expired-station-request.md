# A gateway itself wrote a station request that had expired

- **Found by** a model that tested the running plant. After a pause or a cut, the target moved although no client had sent anything, even for a removed user.
- **Cause.** To record a stored attempt with version 0, the front end sent a real retry and expected it to expire. It compared the versions of all units, and the gateway only those that the request would replace.
- **Fix.** It sends a notice, `expired`, which has no path to a write.
- **Cost.** A stored attempt that was bound before a newer setpoint is no longer acknowledged by that recording. `retries` has a new value in `replay.toml`.
- **Test.** `test_station_request_that_expired_in_a_pause_is_not_written_later`, and `Setpoints.NoticeOfAnExpiryWritesNothingAndExpiresTheRetry`.
