# Keeping a 1 ms cycle on a general-purpose host

The target is 99.9% fresh bridge cycles at speed 1, with no two misses in a row that no stall explains, for as many
units as possible. Figures are from `benchmarks/realtime_freshness.py` on virtual machines with 32 vCPUs. "Quiet" ran
nothing else. "Loaded" had a load average of 30 to 80, so its figures show only large effects.

## Running steps early

A timer wakes a real-time process about 30 µs late at the median and 100 µs at p99. A bridge has 50 µs from its latch
instant to its firing, so waking at the latch instant was not tried. Commands arrive some 90 µs after they are
published, not 400, so a step runs once its inputs are in and keeps its nominal instants. That also keeps the checker
unchanged: every run is an execution in plant time with extra delay, loss and skipped cycles.

Bridges first woke 200 µs early and, if commands were missing, once more. They now wake 250 µs early and then every
50 µs. That change was not measured by itself.

## Keeping CPUs from halting

A thread at `SCHED_IDLE` spins on the plant's CPUs. Quiet, alternating runs:

| | Fresh, 1 unit, 5 s | Stalls | Fresh, 4 units, 3 s |
|---|---|---|---|
| Without | 99.883, 99.988, 99.933% | 1,264, 306, 560 | 99.08, 99.78, 99.18% |
| With | 99.985, 99.985, 99.995% | 136, 103, 85 | 99.78, 99.45, 99.66% |

It nearly doubled the benchmark's CPU time (237 to 458 s). A saturated LAN showed stalls of about 50 ms, which matches
the share that Linux reserves for starved ordinary threads, so the LANs' CPUs have no spinner.

## The LAN process

The estimate was 70 µs for each unit and cycle, so that one thread would serve 10 units. It was about 195 µs, 74% of it
in `sendmmsg`.

| Design | 8 units, speed 1 | 40 units, speed 0.2 |
|---|---|---|
| One thread (quiet) | 52.8, 8.6, 14.7% | 0.02, 0.44, 0.09% |
| Four threads share the emulator and send in parallel (loaded) | 98.7, 99.1% | 89.0% |
| A queue for each receiver, control frames first (loaded) | 99.77% | 99.98% |

With the second design, misses came every 25 cycles and the threads spent most of their time waiting for the lock: a
burst of frames to many nodes overflowed the batch, which was then sent under the lock, ahead of control frames.

Five threads, which leave the nodes two CPUs fewer, were worse than four with 10 units (loaded, alternating): 96.6, 97.2
and 94.8% against 99.8, 99.5 and 98.8%.

## Assigning nodes to CPUs

With nodes assigned in turn by id, the sensors, controllers and bridges of different units woke together on one CPU; some
were 190 to 230 µs late at the median. They are now assigned in the order of their wake-up times. Quiet, on different
machines:

| Order | 8 units, 60 s | Lateness p99 | 40 units, speed 0.2 | 40 units, speed 0.25 |
|---|---|---|---|---|
| Id | 98.01% | 401 µs | 99.80% (3 s) | 99.94% (3 s) |
| Wake-up time | 99.96% | 68 µs | 99.9995% (7 s) | 99.93% (8 s) |

Loaded and alternating, p99 was 369, 295 and 541 µs against 104, 115 and 100 µs. With the order by id, 10 units reached
70.8%, 12 units 26.3%, and 40 units at speed 0.3 reached 90.3%.

## Separate machines

One run on three 8-core virtual machines joined by tunnels with an MTU of 1,500: 2 units, 2 plant seconds at speed 0.04,
50 setpoints a second and a grid fault. Racks 1 and 2 were remote; the start order was rack 1, the station, rack 2. Their
dates were 1 hour ahead and 17 minutes behind, and rack 2's was set back 5 more minutes during the run. Rack 1 lost
power at 707 ms and restarted from its disk at 883 ms.

| Host | Monotonic clock offset | Round trip | Offset in a `lockstep` run some minutes later |
|---|---|---|---|
| Rack 1 | -1,467.05 ms | 1.18 ms | -1,467.15 ms |
| Rack 2 | -1,368.46 ms | 2.14 ms | -1,369.79 ms |

All 32,000 bridge cycles were fresh, and no safety clause was breached. Wall latency p50/p99/p99.9/max was
1.3/3.7/4.9/77.8 ms, so `deadline` (10 ms) failed. No host stall was measured. The probes do not see the tunnels, which
are the likely cause; that was not confirmed.

Recorded at commit 07d736e. In one run on three virtual machines (2 units, 2 plant seconds, speed 0.04, shortest round trips of 1.2 and 2.1 ms), one
of two remote racks lost power and restarted. No cycle was missed, and its controllers rejoined within 7 cycles. Seven
promises held; `deadline`, which is 10 ms of wall time at that speed, failed 215 of 264,877 checks.

## Bursts of misses in the mission

The mission at speed 0.12 (loaded) breached no safety clause and had 99.61% fresh cycles. Nearly all of its 7,047
unexplained misses were in three bursts: at the start, when LAN B delivered up to 0.5 s of wall time late, and near
1,500 and 3,100 ms. The probes see only a CPU that is taken away, not a thread that blocks in
the kernel, for example on the page faults of a queue that grows in a burst.

A profile in slices of 100 ms showed two causes.

- **Discovery storms,** at the start and at 3,100 ms. The LAN copied each announcement twice for every receiver while it held
  its lock, and its other threads spun. A receiver's control frames also carried its whole backlog of announcements. A frame
  is now stored once, copied outside the lock, and sent in a batch of its own priority.
- **The trigger,** at 1,500 ms. 240 sensors touched new pages of one shared mapping together, and contended for its lock in
  `shmem_add_to_page_cache`. Each now maps 1 MiB of its storage queue at boot.

The first 3,300 ms at speed 0.1, on 22 loaded vCPUs. The last run also had the sensors' shared sample blocks, which remove
a copy at the trigger, so the gain there is not that of the mapping alone.

| | Fresh | Unexplained misses | Of those, at the trigger | At rediscovery |
|---|---|---|---|---|
| Before | 99.855, 99.734% | 810, 2,245 | 544, 535 | 230, 1,534 |
| After | 99.989% | 13 | 0 | 13 |

## Eight units

Quiet, alternating runs of 60 s at speed 1, before and after those changes:

| | Fresh | Unexplained misses | In a row | Measured stalls |
|---|---|---|---|---|
| Before | 99.811, 99.915, 99.982% | 354, 185, 103 | 3, 6, 2 | 31,336, 9,443, 4,197 |
| After | 99.988, 99.996, 99.883% | 47, 36, 1,217 | 1, 2, 5 | 8,103, 3,950, 11,885 |

One run of six met the target, and the host varied more than the change. The densest unexplained misses lie among stalls of
0.2 to 2 ms on several CPUs, and most are missing firings. A stall explains one only within 200 µs of the firing instant.
The likely cause is the work that piles up behind an earlier stall; that was not confirmed, and the rule was not widened.
