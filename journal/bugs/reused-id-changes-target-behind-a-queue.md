# A reused id changed the target behind a queue

- **Found by** a model that tested the station's versioned target: with the gateways cut off from each other, u02 wrote while the part for u01, which had the id, waited behind 20 requests.
- **Cause.** The parts waited only for units of which the gateway's own log had the id.
- **Fix.** While that log can lack the peer's records, they also wait for each unit with a backlog, whose lookup goes ahead of its queue.
- **Cost.** That wait. A unit without a backlog is not waited for, so that an unreachable one delays no other; if its answers are much slower than theirs, its conflict still comes too late.
- **Test.** `StationTarget.ReusedIdBehindAQueueIsRefusedInEveryUnit`.
