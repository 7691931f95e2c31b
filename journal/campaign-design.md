# Design of the campaign

## Problem

Random schedules must reach rare interleavings, a crash or a hang of one run must not end the campaign, and throughput
should be at least 80% of linear in cores.

## One process for each run

Threads cannot contain an abort or a hang. A forked process can, and it also keeps one run's state from reaching the next,
so results do not depend on which worker got which run. Results are merged in index order. A hang is a missing heartbeat of
plant time and not a total time limit, because the cost of a run varies by a factor of more than 100.

## Where the run directories are

One-unit runs on 8-core AMD EPYC virtual machines, 60 runs for each job, 1 and 8 jobs alternately, in millions of fault
timings per hour:

| Run directories | 1 core | 8 cores | Ratio of medians to linear |
|---|---|---|---|
| On disk | 0.72, 0.96, 0.62 | 3.75, 3.23, 3.18 | 56% |
| In `/dev/shm` | 1.43, 1.76, 1.25 | 10.59, 9.51, 10.35 | 90% |

The two rows come from different machines of the same type. Each setpoint is synced on four controllers, and all jobs share
one disk. Suppressing the syncs was rejected, because campaigns would then exercise other storage code than a real run. So
run directories go to memory when there is room, and a separate process deletes them even after SIGKILL.

`runs-in-memory.md` later replaced these directories.

## Broken nodes as a measure of the generator

The first generator drew a request and a fault pattern independently. It caught eight kinds of defect within ten runs, but not those of
durability: the bridges remember the setpoint, so losing all four controllers hides a missing sync.

| Broken node | First run that caught it | With disk faults aimed at the request, and power loss of the bridges too |
|---|---|---|
| Acknowledges before the quorum | 119 | 3 |
| Acknowledges before the sync | none of 200 | 3 |

A controller that never raises `node_dead` was not caught either, and rightly: the bridges raise it too. That defect is now
applied to every node. The broken nodes wrap the product's nodes and edit frames, outputs or storage requests. Patched copies
of the sources would be closer to real mistakes, but each would need its own build and would break with every refactoring.

## Shrinking

The cheap steps come first: end the run at the violation, keep only the affected unit, then remove events by delta debugging.
Schedules of 66 to 160 events shrank to 1 to 6 in the first campaign. The first limit counted only trial runs, and a 40-unit
failure that needed many units kept a campaign busy for minutes, so simulated time is limited too.
