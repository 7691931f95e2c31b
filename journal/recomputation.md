# Recomputing a lost station

## Problem

A lost simulator left its station without a verdict, and a lost archive host left the run without one. Running the command again was
refused, and `--force` erased the setpoints and records. A run is deterministic, so all of that can be computed again.

## Options

Only the chosen ones were built, so the others have no measurements.

| Question | Rejected | Chosen |
|---|---|---|
| What is saved | Checkpoints of 724 processes, two LANs and the physics, which every undisturbed run would pay for | Only the unscripted events. The recomputation starts at 0 ms, in one process. |
| Are grid exchanges logged on a majority's disks? | That is a sync and a second round trip every 20 ms of plant time | No. They follow from the events, so hosts keep them in memory and compare them. After a power loss of all, every station is recomputed. |
| When does an event wait for the majority? | Before it is applied: a failed rack's 40 crashes would be up to 40 decisions, and the engine needs a hook | Before anything that depends on it leaves the station, and at each 16-cycle callback. Nobody outside can tell the difference. |
| Does the recomputation return to one process for each node? | Nodes have no serialised state to hand over | No. The report says `inprocess` and `recomputation`. |
| Who declares a host lost? | Each host alone: two hosts with a broken path would take each other's stations for ever | A majority. Exchanges and results then travel through third hosts. |
| A failed archive host | Crash events, and a verdict from the other archive's copies: with both archives on one host the records stay undecided | Recompute without the failure |
| A simulator host that loses its majority | Log the crash of every rack once the partition heals, which gives `outside` | Recompute without those crashes |
| A finished station whose host is lost | Keep its summary, although its records are gone | Recompute it, until the run has ended |

Correctness does not rest on the protocol alone. Each result carries checksums of the exchanges that its execution used and
published, and the host that proposes the end compares them all with its own copy.

## What testing found

- The seeded simulation runs the agreement and the coordinator of three to six hosts through stops, reboots, empty disks,
  freezes, partitions, broken single paths and reboots of all, with up to 15% of the messages lost, late and repeated. In 6,000
  seeds every run ended with the results of an undisturbed one, after the fix of the backoff in `host-agreement.md`. With one
  host that computes other exchanges, 500 seeds gave either a failure or results that belong together.
- A restarted rack host found its directory "in use". The first guess was that the killed host's children still held the lock,
  and a wait of 3 s for that stayed. The cause was that the host locked the directory twice itself.
- Every error path crashed without a message after a merge, because another module had its own class `HostDirectory`. This
  one is now `ResumableDirectory`.
- The mission's summary is 126 kB of JSON, and each message of the last decision holds all stations'. It compresses to about 10 kB.
