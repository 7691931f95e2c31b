# Dividing units between workers

## Problem

A worker had whole units: 2 on 32 cores, which used 20 of them, and 5 or 6 on 8. All units meet at the physics every second
cycle, so each such round lasts as long as the fullest worker needs.

Times are from 32-core AMD EPYC virtual machines, with a throwaway trace of every batch, LAN window and physics step. Walking
that trace backwards from the last step gave the critical path. Each table is from one machine. The same build differed by
10% between machines, and by a factor of 7 while the hypervisor was short of cores.

| A steady round before, µs | |
|---|---|
| One unit: controllers, sensors, bridges | 141, 84, 123 |
| The median worker | 704 |
| The worker that finishes last | 836 |
| Two steps of the physics, and the hand-over | 48 and 28 |
| The round: median, mean | 908, 962 |

## First, the kernel again

We hoped that the earlier comparison of wake-ups had hidden 10% in its noise. This time the real program ran 2 units on one
core, in 48 alternating pairs for each variant. The figures are the median ratio of CPU times.

| Variant | Ratio |
|---|---|
| The same program | 0.985 |
| Stream sockets, sequenced packets | 0.988, 0.993 |
| The worker waits without a timeout | 0.991 |
| A time slice of 100 ms | 0.994 |
| `SCHED_BATCH` for the nodes, for the worker, for both | 1.021, 0.992, 1.018 |
| `SCHED_IDLE` for the nodes | 1.083 |
| No AVX in the C library, so less state to switch | 1.001 |
| `SCHED_FIFO`, which needs a privilege | 0.939 |

Nothing is left there. A unit's round costs 350 µs, so 40 units on 27 cores need at least 520 µs, or 2.6 s a mission.

## The division

A unit's roles run one after the other, and each role's processes can have their own core. So a worker now gets whole
units, and then single roles of the units that remain. The three groups of such a unit share a mutex, which is never held
while a node runs. We considered lending only the wake-ups to a helper thread. That keeps a unit on one worker, but the
helpers would have work only at the start and the end of a round.

| Mission, three runs each | Wall |
|---|---|
| Whole units on 32 workers | 6.29, 6.23, 5.84 s |
| Divided, 32 workers | 5.72, 5.88, 5.65 s |
| that without measuring each worker's speed | 6.28, 5.92, 5.74 s |
| that with 16 `pause` instructions between polls | 6.21, 5.83, 5.65 s |
| **Divided, 28 workers** | 5.54, 5.48, 5.61 s |
| Divided, 32 workers, background poll of 2,875 µs | 5.48, 5.42, 5.40 s |
| 8 cores, one run: whole and **divided** | 11.5 and 10.9 s |

We had computed a gain of 1 s on 32 cores. It is half of that at best, and on another machine 2 plant seconds gained only 0 to 3%:

- With 28 busy cores a unit costs up to 400 µs.
- The LANs cannot pass a bridge's step that has not run, so they are a cycle behind when a round ends, and the units with
  late phases wait about 100 µs for them. A worker with two units hid that behind its early one.
- With a worker on every core, the disks' threads preempt workers in the dump, for 5 ms at p99.

A worker's measured speed made no difference on a third machine (5.7 to 6.3 s without, 5.6 to 6.5 s with). It stays, because one
worker was 25% slower than the others for seconds in the first trace, and it is ten lines.

| 2 plant seconds, four runs | 32 cores | 8 cores | One process |
|---|---|---|---|
| Divided units first, then the current unit | 1.53, 1.41, 1.34, 1.42 s | 3.04, 2.71, 2.76, 2.75 s | 0.50, 0.49, 0.44, 0.43 s |
| **The earliest release first** | 1.57, 1.42, 1.40, 1.42 s | 3.05, 2.69, 2.55, 2.52 s | |
| The first row, but checking predictions at once instead of in idle time | 1.55, 1.45, 1.33, 1.39 s | | 0.55, 0.52, 0.50, 0.50 s |
| The first row with LAN windows of 1,000 µs | | 3.07, 2.78, 2.86, 2.72 s | |

## Only for more than two units a worker

The first table flattered the division: its whole units also had all 32 workers, and so shared the LANs' cores. A fair comparison
came later, on a machine whose host took up to 3% of the time in the first three rounds.

| 2 plant seconds, 32 cores | Four runs |
|---|---|
| Divided, 28 workers | 1.82, 1.84, 1.71, 1.40 s |
| that with no nodes beside the LANs | 1.78, 1.97, 1.67, 1.25 s |
| that with divided units first | 1.77, 1.88, 1.40, 1.22 s |
| **Whole units, 25 workers** | 1.56, 1.78, 1.61, 1.22 s |

The critical path still held two units' worth of steps. A dozen units are divided, each hand-over waits for the batch that the next
worker is running, and the round lasts as long as the unluckiest of them. So the balancer now counts a divided unit as 2.2 whole
ones, and divides none while workers have two. On 32 cores that is the old placement, with fewer CPU-seconds than the divided one. The
division stays for 8 and 16 cores. Leaving one core in eight free was removed with it; on 16 cores it cost 0 to 7%.

Lending only the sensors of each worker's second unit to the idle cores has no such waits, and on paper saves 85 µs a round. On a machine
where another program used 1.4 cores, the mission took 6.2 to 6.9 s without it, and 7.6 to 8.1 s with it on 30 or 32 workers. The sensors' share of
the critical path fell by a third, but no core was left for that program or the disks. With measured speeds and 32 workers it took 12 to 14 s, which
we did not diagnose. It was not tried on a quiet machine, and not kept. Nor were 48 or 24 nodes for each fork server instead of 96:
a run of 1 ms took 0.44 to 0.57 s with all three.

## A hypervisor that takes cores away

On two machines the host was oversubscribed. The divided mission took 38 to 69 s on 26 to 30 workers there, against 13 and 26 s on 8 cores.
Stolen time had counted as another program's load, so every worker slept when idle, and each hand-over then waited for the host to
schedule a halted core. A division adds four hand-overs to a round.

Stolen time is now measured apart. Above 5%, units stay whole, and the number of workers shrinks until they are busy for half of the
time: with k workers a round takes work / k + k × stall, which is least when the terms are equal. We could not make a host steal
on demand, so see `speed-measurements.md` for whether a later measurement met one.

## Unmapping the other nodes' memory

Every node's process mapped all mailboxes and disk queues. A kernel thread that samples page use (DAMON) then walked 724 mappings for each
such page, and took a fifth of a core on the 8-core machines. A node now unmaps all but its own, which also keeps a plug-in's stray write
inside its node. On machines without that thread it makes no measurable difference.
