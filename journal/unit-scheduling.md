# Scheduling whole units ahead of the LANs

## Problem

The mission took 8.5 s on 32 cores and 22 s on 8, and 235 CPU-seconds for what one core does in 10. Every step waited
until both LANs were within 350 µs of it, so all workers handed over to each other about three times a cycle, in small
batches, and each of the 7.24 million steps cost a wake-up and 1.3 UDP datagrams.

Times are whole commands on 32-core AMD EPYC virtual machines with nothing else running. Each table comes from one
machine, and figures are single runs unless several are given. The same build varied by 10% between machines.
`speed-measurements.md` has the final comparison.

## What a wake-up can cost

A throwaway program ran one unit's two cycles with empty nodes: 22 wake-ups and 33 datagrams. It ran on all cores of two
8-core machines at once, twice. The figures are µs, from the lowest to the highest of the four medians.

| Wake-up, socket | 2 units on a core | 5 units | 5 units in common batches |
|---|---|---|---|
| Futex, no datagrams | 114 to 135 | 123 to 153 | 123 to 146 |
| **Futex, `AF_UNIX` datagrams** | 213 to 268 | 262 to 337 | 240 to 312 |
| Futex, sequenced packets | 198 to 243 | 237 to 334 | 256 to 365 |
| Futex, streams | 211 to 254 | 226 to 367 | 231 to 305 |
| Futex, and a worker that yields | 200 to 234 | 226 to 333 | 234 to 300 |
| The datagram wakes, and sensors get an empty one | 213 to 262 | 258 to 320 | 229 to 321 |
| The datagram wakes, and sensors have a futex | 220 to 251 | 208 to 311 | 249 to 341 |
| The datagram wakes, and eventfd does the rest | 206 to 235 | 232 to 330 | 209 to 298 |
| Runnable nodes yield in turn | 448 to 573 | 1,167 to 1,276 | 334 to 421 |

We had expected the datagram as the wake-up to win, because it saves two system calls. Nothing differs by more than the
noise: the cost is the context switch and the cold kernel state behind it. Yielding is fast only if every runnable node
is due. So the futex stayed, and the gain had to come from fewer wake-ups.

## Predicting packets, not steps

A first design decided for each step whether all its inputs were predictable, and let the LANs drop the deliveries of such
steps. Both sides must then agree, also when a killed process ends a segment early. The adopted design decides for each
packet, when it is published: if the delay bound holds and no event falls within 398 µs, the packet goes to its subscribers at
once. The edges of faults need no rule, because only the packets in flight there are left to the LANs.

The LANs still carry every packet. Each has a sum of its predicted receivers and corrupt bits, from which the real deliveries
are subtracted; a remainder, or a late arrival, ends the run with an internal error.

Link noise used to draw from the end of a frame's transmission, which depends on all other traffic. It now draws from a
control frame's flow and publish time, so loss and corruption are predictable. Duplicates are not: they add load outside
the bound. With them, with babble, and with a slow or mistimed node, all units wait for the LANs. Extending the analysis
to a few such flows was not tried.

## Two steps for each wake-up

Samples of cycle n + 1 need the firings of n − 1, so a sensor can take steps n and n + 1 together, and then a bridge
likewise. Controllers need each other in every cycle, and so does the one bridge whose witness is due. That gives 23
wake-ups in two cycles instead of 36, and 33 datagrams instead of 46.

On paper the pairs need a background poll of one cycle, or a waiting step would hold back the LANs that its successor
needs. That is right, but at 1,000 µs the mission took **21.1 s**: each unit's pair waited for the preceding unit's. Pairs
now need the length of one round of all units, 1,850 µs. At 2,875 the mission took 5.92 s against 6.03 s at 1,875.

We had argued by induction on the earliest waiting step that pairs cannot deadlock, and missed a case. Just before an event,
a sensor that runs before its controllers' previous step publishes a sample that only the LANs deliver. Those controllers
then wait for the LANs, which another unit's pair holds back, and that pair waits for the physics and so for them. The usual
order hid it; the order for remote racks hung at once. No step now waits in the last two cycles before an event.

## Each change by itself

| Variant, background poll of 1,875 µs | Wall, three runs | CPU |
|---|---|---|
| Prediction, whole units, `AF_UNIX`, no pairs | 7.10, 7.18, 7.12 s | 161 s |
| **With pairs** | 6.34, 5.98, 6.27 s | 139 s |
| that with LAN windows of 1,000 instead of 250 µs | 6.42, 6.07, 6.55 s | 141 s |
| that over shared memory | 4.47, 4.38, 4.96 s | 99 s |
| that on 8 cores | 11.8, 12.4, 12.2 s | 92 s |

| Variant, another machine | 32 cores | 8 cores |
|---|---|---|
| With pairs | 6.03 s | 11.1 s |
| Output on tmpfs | 5.78 s | |
| `SCHED_BATCH` for the nodes, which saves 3 of 34 switches | 6.18 s | 11.3 s |
| A time slice of 3 ms instead of 100 µs | 6.15 s | |
| All of a worker's units in one batch | 6.34 s | 11.5 s |
| LAN windows of 1,000 µs | | 12.7 s |

| Longest spin of an idle worker, a third machine | 50 µs | 400 µs | **2 ms** |
|---|---|---|---|
| Wall | 7.73 s | 6.15 s | 5.64 s |
| CPU | 113 s | 136 s | 134 s |

Even without spinning the run needs more than 110 CPU-seconds on 32 cores, so we took the shortest wait.

| One process | All cores | One core |
|---|---|---|
| Without prediction | | 11.9 s |
| Prediction | **2.49 s** | 10.1 s |
| Prediction and pairs | 2.70 s | **9.9 s** |

A pair saves no wake-up there, and it gives up the physics' cycle of slack, so several workers do not use it. One thread
for a LAN is then the limit: 70 µs a cycle, and 170 to 200 µs in the dump.

Operator requests used to end a segment, which stops all workers. The gateways' worker now generates them as it advances.
That, the longer segments (64 cycles) and `AF_UNIX` against UDP were not timed by themselves here.

## What remains

A unit's two cycles cost about 330 µs, of which the kernel's limit above is 210 to 260. On 32 cores a worker has two
units, and a round takes 980 µs. The other third is the meeting at the physics: pairs leave no slack, so every round lasts
as long as the slowest of 20 workers, whose speeds differ by 13%, and then two steps of the physics. Moving the gateways
off the physics' thread and prefetching its snapshots gained nothing measurable.

On 8 cores some worker has 6 units, although the mean with the LANs is 5.5. Both remainders come from the unit as the
smallest piece. Dividing a unit between two workers by role would use 28 cores instead of 20; see `divided-units.md`.

## Other programs

Ten times a second the simulator compares each CPU's busy time with that of its own threads and nodes there. It moves a
worker from a contended CPU to an idle one, and its nodes follow. If none is idle, that worker sleeps instead of spinning,
and gets fewer units. Wall time in a batch would have been a simpler signal, but it includes waits for the disk.

| Beside the mission, which takes 6.0 s alone | Time |
|---|---|
| Busy loops on 4 cores | 6.5 s |
| A second mission | 12.6 and 12.9 s |
| Busy loops on all 32 | 49.6 s |
| that with 16 or 8 workers | 50.0 s, 55.6 s |
| **that with a thread that wakes every 250 µs on each contended CPU** | 34.3 s |
| that with 12 workers | 33.5 s |
| that every 100 µs | over 40 s |
| that with workers that spin | 29.0 s, but 352 instead of 248 CPU-seconds |

Fewer workers were our first guess, and gained nothing. Once the kernel picks a busy loop, it keeps the CPU until the next
tick, 4 ms later, and every round waited for two or three such slices. The timer thread makes the kernel decide again. It
slowed two missions to 13.8 and 14.6 s, so it starts only above a foreign load of 60%. Spinning on a contended CPU takes
time from the other programs, and was not adopted. Under a build with 48 runnable processes the timer gained nothing: 2 s
of plant time took 13.8 and 11.9 s without it, and 15.6 s twice with it and the longer spin.

`busy-machines.md` continues this.

## One digest

`simulator_engine_test --gtest_filter='*RandomSchedule*'` ran with seeds 5001 to 5256 on 64 machines, at commit 2f2e56c. Each
of the 2,048 campaign schedules gave one digest without early steps, on one thread, and on five workers in one process or
over one of the three transports. On one slow machine two of them reached the time limit, and passed when run alone.
