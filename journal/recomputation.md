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

## On separate machines

The mission at commit d1adc61, on nine groups of five virtual machines at once. All had 8 cores, except that the racks of groups
R1 to R3 had 4. A lost host returned after 3 to 7 s, unless the loss is called permanent. The faults came on a fixed schedule,
which also killed each run at a time limit. The limits were too short for machines whose speed changed, and the schedule slipped by
up to 12 s, so five faults that were meant for the end of a cascade came after it. No case has three runs.

Every run that ended passed, with 239 complete records for each station and both archives' files on surviving hosts. The
digest was the undisturbed one, except where a rack crashed. The ratio is (time − 1 s) / undisturbed time.

| Group | Undisturbed | Fault | About plant time | Time | Ratio |
|---|---|---|---|---|---|
| Cascade 1 | 31.9 s | Power loss | 3,300 ms | 47.8 s | 1.47 |
| | | Freeze | 3,300 ms | 40.6 s | 1.24 |
| | | Partition | 3,400 ms | 39.7 s | 1.21 |
| | | Power loss of all | | 39.8 s | 1.21 |
| Cascade 2 | 50.9 s | Freeze | 3,400 ms | 64.5 s | 1.25 |
| | | Permanent loss | 3,700 ms | 58.3 s | 1.13 |
| | | Permanent loss, and of the recomputing host 5 s later | 3,500 ms | 66.7 s | 1.29 |
| Cascade 3 | 37.8 s | Partition | 1,500 ms | Killed after 68 s, at 6,960 ms | |
| | | Power loss | 2,600 ms | Killed after 68 s, at 9,920 ms | |
| | | Permanent loss, and of the recomputing host 6 s later | 2,600 ms | Killed after 68 s, at 9,300 ms | |
| | | Freeze | 9,000 ms | Killed after 55 s, at 9,260 ms of the recomputation | |
| | | Power loss of all | | 39.1 s | 1.01 |
| Simulator 1 | 118.6 s | Power loss | Dump | Killed 13 s after the fault, while recomputing | |
| | | Permanent loss | End | 133.1 s | 1.11 |
| Simulator 2 | 98.6 s | Freeze | 4,000 ms | 52.4 s | 0.52 |
| | | Partition | 8,252 ms | 113.5 s | 1.14 |
| Simulator 3 | 121.2 s | Partition | 3,500 ms | 52.7 s | 0.43 |
| R1 | 82.8 s | Power loss of a rack | 2,776 ms | 120.8 s | 1.45 |
| | | Partition of a rack | 3,082 ms | 123.3 s | 1.48 |
| | | Freeze of a rack | 7,374 ms | Killed at 9,088 ms | |
| R2 | 119.0 s | Freeze of a rack | 3,672 ms | 116.8 s | 0.97 |
| | | Permanent loss of a rack | 3,386 ms | 124.4 s | 1.04 |
| | | Permanent loss of a rack | 9,307 ms | 133.2 s | 1.11 |
| R3 | 111.5 s | Partition of a rack | 3,272 ms | 128.1 s | 1.14 |
| | | Permanent loss of the simulator, and of the recomputing host 5 s later | Dump | 64.7 s | 0.57 |

Cascade 3 was already slower before its faults, by a factor of 2.4 in the first. But a host that runs its own station and a
recomputed one also holds the cascade back: cascade 1 went from 300 to 210 plant ms per second in its slowest run. A host that
returns after the failure timeout stays idle. Handing the station back to it was not tried.

One power loss came just after a run had ended, and undid the unsynced mark that said so. At its next start that host spread the
old result to hosts with empty directories, and two of them reported it as their own. The mark is now synced, and a host refuses
an ended run of which it has no files.

## Which survivor adopts

Four system tests expected the survivor with the fewest stations, and one failed in a whole test run. Beside six processes
that wrote and synced large files, it failed in 10 of 40 runs, and in none of 30 without them. Each time the other survivor
had won and finished the run with a pass: a sync of the agreement took longer than the 300 ms head start. The tests now
require exactly one adopter, whichever it is. The head start itself has no test.
