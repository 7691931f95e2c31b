# Bounding a plant that keeps running

**Problem.** History retention bounds the largest files, but each outside request also adds an event to `replay.toml`
and rows in memory. The checker needs every event, and the scenario reader stops at 250,000 events or 32 MiB.

| Option | Consequence |
|---|---|
| Refuse requests at the limit | The plant can no longer be operated |
| Stop recording events | No verdict |
| Check the run and start the next on the same disks (chosen) | The gateways are down for some seconds |

With 4 units and the longest request ids, 100,000 setpoints made a `replay.toml` of 25.6 MB, so that is the limit. The
simulator's anonymous memory grew from 8 to 16 MB over the run, and a gateway's stayed at 1.8 MB.

**Wrong guess:** that the next run would start small again. The simulator kept 378 MB that the checker had freed, and
every node forked from it inherited those pages. With `malloc_trim` between runs it is back at 7.9 MB.

**Request ids** were at first remembered for one run only. After a restart, a retry without a quorum was `refused`
although it had been applied, and one that had left the controllers' tables replaced newer setpoints. Each id is now
appended to a file before its request is injected.

**Cycle numbers.** Record names, versions and incarnations derive from the cycle, so a new run must start above the old
one, also after SIGKILL. The wall clock is not enough, because a plant can run faster than it and a clock can be set
back. The plant syncs a limit 5,000 to 10,000 cycles ahead of itself, and the next run starts above that limit.
