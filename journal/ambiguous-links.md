# Links that the path alarms cannot tell apart

**Problem.** `link_down` named healthy links behind a lossy or flapping uplink, between two cuts of a ring, and with several failures. It also cleared for 80 to 90 ms
at a restart or a repair on the other LAN. Models that tested the alarms found these; each has an entry in [bugs/](bugs).

**Why the earlier attempts failed.** A link was either failed or working. A rule that doubted a link made it working, so it no longer masked the links behind
it, and [those were named instead](bugs/lossy-uplink-names-healthy-node-links.md). Now a failed link can be *ambiguous*: it masks, but is not named.

| Rule | Reason |
|---|---|
| A link with a working path needs a down path that no other failed link explains | The [reverted rule](bugs/working-path-does-not-clear-healthy-uplink.md), without its unmasking |
| An uplink with only one unnamed, reachable link behind it is not named | Both failures raise the same alarms |
| On a ring, only the ends of a section without reachable nodes are named, and only with a down path that crosses no other cut section | The cables inside it have the same paths |
| Links that fail together behind one root link wait until all their paths have been down for 500 cycles | Loss and flapping take down the paths with the fewest frames in a lease, of many nodes, and mostly in one direction |
| A named link clears 30 cycles later | The gap in the evidence was 10 to 30 cycles. The rest of the 90 ms was the delay of the second raise |

## Measurements

Random schedules of 1.5 s with two or three units, on all topologies; the links that gateway1 names. Seeds 0 to 299 served to refine the rules, and these 400 did not.

| 80 runs each | Failed links named, before | After | Healthy links named (in runs), before | After | Repeated raises, before | After |
|---|---|---|---|---|---|---|
| One failed link | 80 | 80 | 0 | 0 | 0 | 0 |
| Two or three, and stopped nodes | 169 | 165 | 4 (4) | 2 (2) | 5 | 1 |
| A lossy uplink, and at most one failure | 82 | 78 | 344 (28) | 5 (5) | 583 | 37 |
| A flapping uplink, likewise | 45 | 43 | 120 (12) | 2 (2) | 147 | 0 |
| Up to three failures on a ring | 218 | 209 | 103 (27) | 28 (19) | 10 | 7 |

The steps, on the 300 runs:

| Version | Failed links named | Healthy links named | Repeated raises |
|---|---|---|---|
| Before | 427 | 625 | 583 |
| The first four rules, but all paths need to be down only at the end of the 500 cycles, and a named link still counts as one behind its uplink | 416 | 58 | 38 |
| The first four rules | 415 | 33 | 38 |
| With the later clear | 415 | 33 | 24 |

A wrong guess was that the gateway's own receptions could veto a link: at 80% loss a status gets through within the 70 cycles in only a quarter of the cases. That was not built.

**Cost.** 3% fewer failed links are named, all in runs with several faults; their `path_down` alarms have rows instead. Every `link_down` clears 30 cycles later.

## Still open

Each has an expected failure in `tests/system/test_liveliness.py`.

- **A lossy uplink with few nodes behind it** can take down the paths of just one, exactly as that node's own lossy link would. Only loss rates for each path could tell them apart,
  and the alarms carry none.
- **A ring that is cut on one LAN in one cable, and on the other LAN in another.** The nodes between hear the others but are not heard, so the gateway gets the same
  statuses as if both cables were cut, and names all four directions.
- **A failed link is not named** [during a neighbour's restart loop](bugs/restart-loop-keeps-repaired-link-named.md).
