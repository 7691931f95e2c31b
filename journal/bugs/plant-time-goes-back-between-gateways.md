# Plant time went back between the two gateways of one machine

- **Found by** a model, with `benchmarks/failover.py single`.
- **How it showed.** With 40 units and no fault, 1 or 2 reads showed an earlier `plant_ms` than a completed one; 18 and 20 on an overloaded machine.
- **Cause.** A gateway waited only 250 ms for its own step to reach the other's, and the plant can stand still for longer between the two. It also showed a step's time before the other gateway knew it, and before its own report of that step was queued.
- **Fix.** It waits until its view is stale. A step's time is published after its report, and first to the other gateway.
- **Cost.** If the simulator freezes between the two steps, a read waits for up to 3 s instead of 250 ms.
- **Test.** `FrontEndRead.WaitsThroughAStallOfThePlantWhileItsViewIsCurrent`.
