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
require exactly one adopter, whichever it is. The seeded simulation tests the head start, where time is simulated.

Among equal survivors the first one adopted, even if it was the slowest machine. Each host now reports how long it has waited for
the others' exchanges, and the longest wait goes first. In twelve trials below the adopters were hosts 0 to 4. The gain of
this change alone was not measured.

## Why some runs passed a ratio of 1.7

The guess was that a recomputation and its host's own station preempt each other's spinning workers. A recomputation alone takes
4.2 to 5.8 s on seven workers, but beside a station it cost about 9 s. Five remedies were built and tried on machines of 8 cores,
with a permanent loss at 2,500 ms. Times are in s.

| Recomputation | Three stations, two rounds | Two stations, four pairs of machines |
|---|---|---|
| None: undisturbed, before and after | 34.0, 31.4, 34.2 | 29.7 and 31.9, 35.4 and 34.1, 28.4 and 26.6, 32.8 and 36.5 |
| Concurrent, on seven workers (**kept**) | 40.7, 42.1 | 36.6, 44.3, 31.3, 40.3 |
| Taking turns with the station, one exchange interval each | 41.8, 43.2 | 36.1, 43.9, 40.6, 42.8 |
| Taking turns, on four workers | 45.1, 39.7 | |
| At nice 19 | 46.0, 37.7 | |
| On four workers | 43.2, 37.7 | 28.0, 44.3, 33.5, 38.3 |
| On two workers | | 29.7, 42.6, 35.5, 39.0 |
| On one worker | | 29.6, 41.6, 33.3, 38.7 |

Taking turns gains nothing, so preemption is not the cause. Fewer workers gain at most 6%, within the noise, and would double the time
of a recomputation near the end. Five runs before these gave 33.8 and 33.2 s undisturbed, 45.2 and 44.1 s for a loss and a freeze at
2,500 ms, and 41.8 s for a loss at 9,500 ms.

No cascade reached 1.5 again. The ratios above 1.7 came from a group that was already up to 2.4 times slower before its fault, and were
taken against one undisturbed run. The one ratio of 1.71 below has the same cause, which the trial's log now shows. That
run's first four plant seconds, all before the fault, took 5.7, 8.4, 10.4 and 9.6 s, against 4.2, 4.9, 4.8 and 4.4 s undisturbed: 1.86 times
as long. Another group slowed equally in the same minute. The run with 1.50 followed it, and its first second took 6.7 s.

## Every fault, three times

Commit 42acd41, on twelve groups of five machines at once, with `benchmarks/cluster/fault_trial.py`. Simulators had 8 cores and
racks 4. A freeze lasted 3 s, a partition 5 s, and a machine was without power for 3 s. "Two losses" stops the recomputing host for good
2 s after it begins. A cell has the time in s, the ratio to the group's median undisturbed time, and the plant time of the fault in ms.
The rows are in the order of the runs.

| Five stations; the lost one was station 1, 3 and 5 | Group 1 | Group 2 | Group 3 |
|---|---|---|---|
| Undisturbed | 37.3 | 40.4 | 34.2 |
| Freeze | 42.8 (1.12) at 2,520 | 45.6 (1.13) at 2,500 | 46.1 (1.34) at 2,520 |
| Permanent loss | 45.8 (1.21) at 9,500 | 46.9 (1.16) at 9,500 | 44.4 (1.29) at 9,520 |
| Undisturbed | 37.0 | 44.5 | 33.0 |
| Permanent loss | 44.8 (1.18) at 2,520 | 42.9 (1.06) at 2,500 | 44.1 (1.28) at 2,500 |
| Freeze | 43.4 (1.14) at 9,500 | 44.7 (1.11) at 9,500 | 42.4 (1.23) at 9,520 |
| Two losses | 48.4 (1.28) at 2,520 | 51.3 (1.28) at 2,500 | 48.1 (1.40) at 2,520 |
| Undisturbed | 33.8 | 38.5 | 31.4 |
| Partition | 42.8 (1.13) at 2,900 | 42.9 (1.06) at 3,000 | 38.7 (1.12) at 3,220 |
| Partition | 39.0 (1.02) at 9,800 | 44.7 (1.11) at 8,980 | 38.9 (1.13) at 9,340 |
| Power loss | 45.1 (1.19) at 3,060 | 40.0 (0.99) at 2,820 | 42.3 (1.23) at 2,860 |
| Power loss | 45.0 (1.19) at 9,460 | 41.0 (1.02) at 9,800 | 41.3 (1.20) at 8,380 |
| Power loss of all | 23.7 (0.61) at 3,020 | 20.2 (0.49) at 3,000 | 19.6 (0.55) at 3,020 |
| Undisturbed | 37.5 | 34.8 | 36.3 |

| Racks; the simulator lost | Group 1 | Group 2 | Group 3 |
|---|---|---|---|
| Undisturbed | 56.7 | 72.0 | 63.4 |
| Freeze | 23.4 (0.39) at 2,560 | 27.5 (0.37) at 2,560 | 28.1 (0.39) at 2,560 |
| Permanent loss | 51.0 (0.87) at 9,536 | 61.5 (0.84) at 9,536 | 63.8 (0.91) at 9,536 |
| Undisturbed | 58.0 | 71.9 | 74.9 |
| Permanent loss | 29.0 (0.49) at 2,560 | 25.2 (0.34) at 2,560 | 29.2 (0.41) at 2,560 |
| Freeze | 71.1 (1.22) at 9,536 | 68.8 (0.94) at 9,536 | 77.0 (1.10) at 9,536 |
| Two losses | 30.9 (0.52) at 2,560 | 34.2 (0.46) at 2,560 | 31.1 (0.43) at 2,560 |
| Partition | 22.6 (0.38) at 2,368 | 28.2 (0.38) at 2,944 | 28.7 (0.40) at 2,944 |
| Partition | 48.7 (0.83) at 4,480 | 63.0 (0.86) at 8,192 | 58.2 (0.83) at 9,856 |
| Power loss | 23.0 (0.38) at 1,792 | 28.3 (0.38) at 2,752 | 27.5 (0.38) at 2,496 |
| Power loss | 48.3 (0.82) at 7,232 | 60.8 (0.83) at 9,856 | 64.8 (0.92) at 7,232 |
| Power loss of all | 22.7 (0.38) at 3,008 | 22.4 (0.30) at 3,008 | 34.5 (0.49) at 3,008 |

| Racks; a rack with an archive lost | Group 1 | Group 2 | Group 3 |
|---|---|---|---|
| Undisturbed | 81.7 | 85.0 | 63.7 |
| Freeze | 27.0 (0.34) at 2,560 | 31.0 (0.40) at 2,560 | 23.6 (0.30) at 2,560 |
| Permanent loss | 67.9 (0.89) at 9,536 | 59.8 (0.78) at 9,536 | 63.4 (0.82) at 9,536 |
| Undisturbed | 69.2 | 65.8 | 89.2 |
| Permanent loss | 27.0 (0.34) at 2,560 | 25.3 (0.32) at 2,560 | 31.4 (0.40) at 2,560 |
| Freeze | 69.5 (0.91) at 9,536 | 66.6 (0.87) at 9,536 | 73.2 (0.94) at 9,536 |
| Two losses | 38.2 (0.49) at 2,560 | 33.4 (0.43) at 2,560 | 35.7 (0.45) at 2,560 |
| Partition | 24.2 (0.31) at 2,944 | 24.6 (0.31) at 3,200 | 25.5 (0.32) at 2,176 |
| Partition | 58.4 (0.76) at 9,856 | 59.1 (0.77) at 6,848 | 70.1 (0.90) at 7,232 |
| Power loss | 22.8 (0.29) at 3,008 | 28.3 (0.36) at 1,984 | 24.9 (0.31) at 1,600 |
| Power loss | 58.3 (0.76) at 9,856 | 58.1 (0.76) at 4,032 | 69.9 (0.90) at 5,120 |
| Power loss of all | 35.4 (0.46) at 3,008 | 36.8 (0.48) at 3,008 | 30.5 (0.39) at 3,008 |

| Racks; a rack without one lost | Group 1 | Group 2 | Group 3 |
|---|---|---|---|
| Undisturbed | 56.7 | 88.3 | 63.6 |
| Freeze | 55.6 (1.00) at 2,560 | 78.8 (0.87) at 2,560 | 72.2 (1.00) at 2,560 |
| Permanent loss | 54.6 (0.98) at 9,536 | 70.8 (0.78) at 9,536 | 77.9 (1.08) at 9,536 |
| Undisturbed | 53.1 | 91.5 | 79.1 |
| Permanent loss | 60.1 (1.08) at 2,560 | 83.6 (0.92) at 2,560 | 88.2 (1.22) at 2,560 |
| Freeze | 61.2 (1.10) at 9,536 | 74.0 (0.81) at 9,536 | 78.7 (1.09) at 9,536 |
| Partition | 68.7 (1.23) at 2,496 | 70.0 (0.77) at 2,496 | 80.8 (1.12) at 2,560 |
| Partition | 94.7 (1.71) at 4,288 | 61.5 (0.67) at 9,856 | 90.1 (1.25) at 7,680 |
| Power loss | 83.1 (1.50) at 1,536 | 64.7 (0.71) at 3,136 | 72.3 (1.00) at 2,560 |
| Power loss | 72.9 (1.31) at 6,080 | 68.3 (0.75) at 9,344 | 60.3 (0.83) at 9,856 |
| Power loss of all | 23.8 (0.42) at 3,008 | 33.1 (0.36) at 3,008 | 24.4 (0.33) at 3,008 |

Every run passed, and each station's two archives had 239 records with the bytes of the undisturbed run. The digest was the
undisturbed one, except where a rack without an archive crashed. Four hosts returned after the others had finished, and exited with status 3.

Partitions and power losses came at fixed times, for which each group's start was calibrated; a host that reached 4,000 or 9,800 ms
early was stopped until then. Because the machines' speed changed, ten of the eighteen that were meant for the end of a run on racks came
between 4,032 and 7,680 ms. They were not repeated. A later fixed time, with the host stopped at 9,500 ms, would have avoided that.

One more group of racks had run before, at an earlier commit: 83.1 s undisturbed, 85.7 and 84.5 s with a rack lost and frozen at 2,560 ms,
69.2 s with an archive's host lost at 9,989 ms, and 65.6 s with the simulator lost at 9,536 ms. All passed.

## Under Slurm

The mission as five tasks on two nodes of Debian's Slurm 22.05 on one machine, and with `--local 5`, passed with the digest of a run on one host.
The test's mock of `scontrol` had hidden a defect: with `--distribution=cyclic` task 0 is where a block distribution puts it, so it
would wait for ever for the tasks that had refused. Each task now checks all tasks of its node, and the test starts a real Slurm.
