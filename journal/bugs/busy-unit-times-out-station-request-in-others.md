# One unit's queue timed out a station request in the others

- **Found by** a model that tested the station's versioned target: behind 60 requests for u01, the part for a healthy u02 ended with `no_quorum`.
- **Cause.** The parts wait for the lookup of a known id in each unit. That lookup waited in its unit's queue, whose progress extends only its own deadlines.
- **Fix.** The lookup gets a round ahead of the queue. Longer deadlines were rejected, because a conditional setpoint relies on their bounds.
- **Cost.** Lookups can take four of a queue's eight rounds, and a queued part needs a second round.
- **Test.** `StationTarget.QueueOfOneUnitDoesNotTimeOutARetryInAnother`, `ReusedIdBehindAQueueIsRefusedInEveryUnit`.
