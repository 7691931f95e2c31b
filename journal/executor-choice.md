# Which host executes a running plant

## Problem

Testers found eight bugs with one cause: a host that was live, or whose log had caught up, counted as able to run the plant. Four rules chose the executor: the assigner's ranking, a lagging
replica's search for the host that had come furthest, the stall timer in the order of the ids, and the executor's check of its own speed. Two of them passed the plant back and forth, 1,400 times in one outage of 160 s.

## One ranking

Each host's report has a `ReplicaReadiness`, and `StationAssigner::rank_successors()` orders the hosts for every purpose: ready replicas first, of those the ones that are neither drained nor slow, and of the unready ones the furthest.

| The executor | Hands over to the first of them |
|---|---|
| Is drained | If that one is ready, and neither drained nor slow. A leaving host needs only a ready one |
| Has no checkpoint of that one's run, or is over 2,000 cycles behind it | At once |
| Has failed or stalled | Each waits by its rank |

A replica is ready up to 1,000 cycles behind. The gap to 2,000 keeps a successor from returning the plant. A step of `add-host` or `remove-host` needs a majority of the new rule that has the present run.

| Option | Result |
|---|---|
| Keep the rules, and let each consult the other's marks | Rejected on paper: the next rule would repeat the mistake, and the one in `PlantHost` could not be simulated |
| One ranking, but the host's loop asks for each handover | Built first. That loop blocks while it copies a checkpoint, so a new test stalled the plant for 6 s |
| **One ranking, applied by the assigner's own thread** | Chosen |

The same test showed that a restarted host was live before its first report, so the report of its previous boot made it ready. A report now expires with its session.

## Who is slow

| Option | Result |
|---|---|
| The executor compares its speed with the run's best | The old rule. Load drained healthy hosts, and a slow disk delayed the check itself |
| Compare the executor's time for a cycle with a follower's | Rejected on paper: only the executor has processes, clients and waits for the log, so it is always slower by an unknown factor |
| Hand over on suspicion, and compare the speeds | Rejected on paper as the rule, because each rise of the load would cost a failover |
| **A follower divides the best speed by the growth of its own time for a cycle** | Chosen. The testers' load then left the epoch at 1 |

A load that only the executor has can still look like a slow host. So the followers forget the best speed when they mark a host, which allows one handover and no chain. The mark ends after 20 s in which that host is ready.
Only the testers' small plant was measured with the new rule, not 40 units on separate machines.

## The simulation

`PlantSimulation` runs the real agreement, assigner and log of up to five hosts with model replicas, for 2,000 seeds. Hosts are stopped, cut off, emptied, slowed, added, removed and drained; links have rates;
runs and replicas restart; in half of the seeds, confirmed entries are lost and declared. It checks that no host's state moves to another branch, that single faults need no declaration, that all members become ready, and that the epochs are bounded and then cease.

It found [a write beyond an array](bugs/empty-founder-overflows-first-state.md). It fails without the refusal of a lost branch, without the readiness of a drain's successor, or without that of a removal's majority. It passed without the last
until a removal directly followed an emptied disk on a slow link. It does not run `PlantHost`, `StationReplica` or `PeerWatcher`, whose glue it imitates.
