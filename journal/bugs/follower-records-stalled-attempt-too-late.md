# An attempt that waited for a paused gateway was recorded with too new a version

- **Found by** a model that tested three hosts. The executor's gateway was stopped, a follower's was not, and an undeclared retry replaced a setpoint from during the stop.
- **Cause.** The gateway recorded the id with the version of the step that read it. Only a front end that had itself been stopped lowered that.
- **Fix.** The gateway records the version of the arrival: by the time at which the wait began, and by what it knew before.
- **Cost.** A setpoint from earlier in the same pause can expire the retry too.
- **Test.** `UnknownRequests.SetpointDuringAPauseInWhichTheAttemptWaitedExpiresTheRetry`.
