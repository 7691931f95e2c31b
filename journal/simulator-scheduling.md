# How the simulator divides its work

Times are whole commands on a quiet 32-core AMD EPYC virtual machine. Each table comes from one machine, and different
tables from different ones. "Short mission" is the mission's first 1,400 ms. Figures are single runs unless a range is
given. Every variant in one table gave the same digest, with one exception noted below.

## Barrier windows against dependencies

The first design alternated two phases between barriers, three times a cycle: all due nodes, then both LANs and the
physics. One thread selected the steps and gathered the packets. The estimate was 0.2 ms a cycle in one process and
0.85 ms over UDP. It was wrong by 3 to 6 times, for a reason that a pointer-chasing test showed: 7 ns within the 1 MB L2
cache, 22 ns at 2 MB, and 190 ns from 4 MB on (measured under load). The coordinating thread and the LANs took such a miss
for nearly every node and packet, while every worker waited.

The second design has no phases. Each worker, each LAN and the physics is a task. Tasks exchange items and watermarks
through single-producer rings with plain stores, so that misses overlap, and each worker schedules its own nodes.

| Short mission | Barriers (3 runs) | Tasks |
|---|---|---|
| `inprocess --jobs 1` | 3.45 to 3.85 s | 2.6 s |
| `inprocess` | 2.18 to 2.22 s | 0.96 s |
| `lockstep`, UDP | 3.99 to 5.36 s | 1.96 s |
| `lockstep`, shared memory | 3.94 to 4.83 s | 1.38 s |

The LAN and the nodes became cheaper between the two measurements, and the first row shows by how much. The barrier
design is at commit b27f1cb.

What made the distributed scheduler simple: a unit that keeps its schedule publishes nothing in the 400 µs before a
latch, so "no control frame can still arrive" is one comparison with the oldest publish time that a LAN still holds.
Units with a slow, babbling or mistimed node just do not run early.

## A wrong answer that the mission did not show

A test runs every kind of fault on a schedule with no early steps and 10 µs windows, and compares five other schedules
with it. It failed at once. A duplicate with a delay of 7.3 ms is a control frame that the watermark did not cover, so a
step that ran early missed it. Both designs had the defect. The watermark for early steps now stands still while a LAN
holds such copies.

Two more defects were found by other means. A campaign showed babbled record frames displacing heartbeats from the one
low-priority receive queue, which caused a false death; overflow now drops the lowest class first. And shrinking the
firing slots to one cache line lost the hold flag, which the rectifier needs; a commissioning test caught it.

The worst defect of the second design was a use after free. The packet behind a duplicate lives until the LAN's next
window, which under barriers was after every receiver had copied it. Without barriers it was not. Campaigns run each
plant on one thread and never saw it; the independent check crashed on it at 40 units. The LAN now waits for its channels
to drain after such a window, and a test runs campaign schedules on five threads. The first fix deadlocked, because it
also waited for items that were pushed but not yet published.

One more defect made the same test fail once. A loop around its two-worker case repeated that in 8 of 1,189 runs: the
last two `deliveries` rows of one worker's units were missing. The worker had read the LAN's final time together with its
previous watermark for resolved packets, and finished. All accesses were atomic, so ThreadSanitizer saw nothing, and 1,100
runs of the command on an overloaded machine had not shown it. The split of the LANs had reversed the order of reading.
A first fix reversed only the order of storing, and 5 of 1,599 runs still differed. The time is now stored last and read first,
and 1,062 runs agreed.

## Window and batch size

| Short mission; batch, window | 2, 60 µs | 3, 100 µs | 5, 120 µs | 32, 60 µs | 32, 120 µs | 32, no limit |
|---|---|---|---|---|---|---|
| UDP | 1.93 s | 1.93 s | 1.96 s | 1.82 s | 2.02 s | 2.23 s |
| Shared memory | 1.55 s | 1.40 s | 1.38 s | 2.01 s | 1.67 s | 1.73 s |

On the whole mission over UDP, windows of 25, 40 and 50 µs gave 9.5, 10.3 and 10.1 to 10.7 s. The guess had been that
long windows win by saving context switches. But when workers are the bottleneck, a short window hands them work sooner,
and batches grow by themselves. In one process the LANs are the bottleneck and the reverse holds: 4.24 s at 60 µs,
4.15 s at 120 µs and 4.01 s at 200 µs. On one thread, returning to the LANs after each batch made 21 windows a cycle
instead of 3; a worker now runs all its ready steps first.

## Placement

| Whole mission, shared memory | Wall | Of which the dump (3 plant seconds) |
|---|---|---|
| Archives on their own workers, 2 cores left idle for disk threads | 6.6 s | 2.26 s |
| No idle core | 6.9 s | 2.65 s |
| 4 idle cores | 6.5 s | 2.17 s |
| Archives among the other nodes | 7.1 s | 2.46 s |

In one process, 8, 12 and 23 threads were equal (0.94 to 0.96 s on the short mission), so it uses at most one worker for
five units.

## What gained nothing

| Change | Without | With |
|---|---|---|
| Link-time optimisation, short mission on one core | 2.17, 2.24 s | 2.18, 2.52 s |
| The same with `-march=x86-64-v3` | | 2.26, 2.79 s, and another digest despite `-ffp-contract=off` |
| Huge pages for `malloc` from the start | | 3.61, 2.09 s: 10% faster cycles, but up to 1.6 s more start-up |
| Collapsing the heap to huge pages after start-up (1,490 ms) | 2.20 to 2.60 s | 2.33 to 5.28 s |

## Frames of a paused step

They first left at the instant of resuming. In the mission 40 controllers resume together, and that off-schedule burst
set the worst latency (61.6 µs), above the scheduled bound with preemption (59.8 µs). Dropping the frames would have
removed a real hazard, the stale command, from the mission. They now leave at the node's next release instant, as
time-triggered outputs do, and the node skips that step. This changed the digest.

## A tuning that was not adopted

The single runs above suggested a window for each transport: 25 µs for UDP, 80 µs for shared memory and 200 µs in one
process. Three alternating runs, on a machine whose host was taking its cores away, could not confirm it, so the windows
stay at 50, 50 and 120 µs.

| | Present windows | Tuned windows |
|---|---|---|
| UDP | 13.5, 10.1, 19.6 s | 11.9, 11.3, 11.4 s |
| Shared memory | 10.7, 7.1, 10.8 s | 8.8, 6.3, 9.3 s |
| One process | 3.6, 3.9, 3.9 s | 4.0, 3.7, 4.0 s |

## Oversubscribed machines

At a load average above 100 on 32 cores, 200 ms of the mission took 10.0 and 11.2 s. Without `SCHED_BATCH` it took 11.2
and 10.0 s, without pinning 9.0 and 6.0 s, and without either 8.0 and 5.6 s. Every hand-over waits for a time slice, and
no variant changes the order of magnitude, so the settings for a quiet machine stay.

The division by role and the quiet time described here are in commit f4528c2. [unit-scheduling.md](unit-scheduling.md) has their successor.
