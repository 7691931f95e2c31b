# Speed measurements

Cells are wall seconds, then user + system seconds. "Waiting" is the time for which the virtual CPUs waited for the hypervisor in that
whole run of the script. No run is left out. The script deletes its output at its end, so a run's first case follows a deletion.

## e7c8c85 against f4528c2 and b27f1cb

The programs were built beforehand with the `release` preset. A fresh 32-core AMD EPYC virtual machine ran three rounds of f4528c2, b27f1cb
and e7c8c85, with `mission_benchmark.py --repeat-count 1`. Every verdict was a pass. The digests were 13e4, 5f0c and dad8.

| Case | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|---|
| Default | 9.06, 110+122 | 8.57, 120+117 | 7.79, 106+112 | 6.01, 83+60 | 6.33, 88+63 | 5.94, 80+62 |
| Default of b27f1cb | 20.19, 383+158 | 26.19, 461+178 | 19.02, 368+154 | | | |
| 8 cores | 21.61, 70+100 | 20.99, 69+95 | 18.73, 55+92 | 12.78, 45+55 | 12.37, 44+53 | 11.83, 41+52 |
| `inprocess` | 2.50, 28+4 | 2.42, 27+3 | 2.39, 27+3 | 2.53, 29+3 | 2.32, 27+2 | 2.26, 26+3 |
| `inprocess`, 1 core | 12.57, 9+3 | 10.89, 9+2 | 10.47, 9+2 | 10.84, 9+1 | 10.36, 9+2 | 10.31, 9+2 |
| `ulimit -v 8000000` | | | | 6.59, 91+67 | 5.68, 77+58 | 5.80, 78+59 |
| Two at once | | | | 12.16, 196+145 | 9.52, 148+126 | 10.38, 162+128 |
| 4 cores busy | | | | 6.98, 99+63 | 6.17, 84+60 | 6.03, 78+62 |
| All cores busy | | | | 18.48, 125+73 | 13.76, 106+53 | 15.39, 121+57 |
| A run of 1 ms | | | | 0.42 | 0.52 | 0.52 |
| Peak PSS, MiB | | | | 696 | 700 | 699 |
| Waiting, s | 2.2 | 4.9 | 0.9 | 5.4 | 0.9 | 3.0 |
| 2 cores, on a separate 4-core machine | 145.82, 99+176 | 129.91, 90+156 | 144.08, 98+174 | 82.72, 72+92 | 82.26, 71+93 | 83.96, 70+97 |

A second 32-core machine ran the rest. Every verdict was a pass.

| Case | Old 1 | Old 2 | Old 3 | Digest | New 1 | New 2 | New 3 | Digest |
|---|---|---|---|---|---|---|---|---|
| 50 units | 6.05, 58+71 | 3.89, 44+55 | 4.51, 54+57 | d1be | 3.05, 51+32 | 3.09, 52+32 | 2.80, 45+29 | 8e4c |
| 200 setpoints/s | 4.31, 56+48 | 3.44, 45+45 | 3.70, 49+45 | a5f7 | 2.53, 32+25 | 2.47, 31+25 | 2.45, 31+23 | 366b |
| Unit faults | 4.30, 51+49 | 3.59, 43+46 | 3.50, 44+45 | 2e0a | 2.70, 33+26 | 2.51, 31+24 | 2.45, 32+23 | d0a0 |
| Loss, corruption | 5.17, 70+50 | 4.18, 61+45 | 3.88, 57+43 | 30c4 | 2.89, 31+26 | 2.60, 29+23 | 2.51, 29+23 | 24d9 |
| Duplicates | 6.13, 103+47 | 5.67, 102+45 | 4.81, 84+42 | b464 | 3.69, 48+32 | 3.56, 45+31 | 3.26, 42+29 | 88e7 |
| Paced, 16 cores | | | | | 10.77, 92+50 | 10.70, 59+82 | 10.71, 78+63 | dad8 |
| Its lag at p99 and at most, ms | | | | | 163.6, 175.2 | 19.4, 25.5 | 11.8, 18.1 | |
| Paced, `u05.c2` killed after 2.4 s | | | | | 10.85, 90+55 | 10.65, 73+64 | 10.67, 97+41 | 8b73, 3329, b3a2 |
| Its lag | | | | | 276.8, 289.2 | 11.0, 15.5 | 6.6, 15.7 | |
| `udp` | | | | | 6.98, 86+80 | 6.52, 84+74 | 6.00, 75+71 | dad8 |
| `shm` | | | | | 4.11, 64+34 | 3.89, 62+32 | 3.50, 54+30 | dad8 |
| Poll 350, 8 cores | | | | | 14.24, 42+69 | 13.62, 39+68 | 13.24, 38+67 | b120 |
| Poll 350 | | | | | 8.45, 123+82 | 8.51, 130+78 | 8.01, 118+76 | b120 |
| Poll 875 | | | | | 7.19, 88+83 | 6.55, 79+78 | 6.27, 77+74 | 9fde |
| Poll 2,875 | | | | | 5.60, 72+61 | 5.29, 67+59 | 5.36, 72+55 | 46c3 |
| Default | | | | | 5.99, 81+61 | 5.51, 72+57 | 5.72, 79+57 | dad8 |
| Waiting, s | 10.6 | 2.1 | 1.3 | | 2.3 | 0.8 | 0.3 | |

The kill falls in another cycle each time, so those digests differ. Both large lags are from the first round; their cause was not found.

`setpoint_latency.py` gave a p99 of 22.1 and 21.1 ms in the history, and 24.0 and 23.0 ms at the socket, in rounds 2 and 3. In round 1 its
`down` failed. Two of four repetitions on another machine failed likewise, as `undecided`: the script stopped the plant while the voltage still swung.
`step_time_benchmark` refused the mission cut to 3,500 and to 4,500 ms, because its verdict is not a pass. So a third 32-core machine ran the whole
mission, and a latency script that continues to 10 s of plant time. All six passed.

| | 1 | 2 | 3 |
|---|---|---|---|
| Seed of the requests | 705 | 721 | 551 |
| Acknowledgement p99 in the history, at the socket and on the wall clock, ms | 22.1, 24.0, 64.5 | 21.1, 23.0, 52.2 | 22.1, 24.0, 49.0 |
| Median of each step: p50, p99, p99.9, µs | 2.0, 4.0, 5.9 | 1.8, 3.5, 5.1 | 1.8, 3.5, 5.0 |
| p99.9 of the worst window, from cycle 7,000 | 192.5 | 184.3 | 188.4 |
| p99.9 with interrupts | 24.6 | 10.0 | 11.3 |
| Waiting, s | 12.9 | 2.5 | 1.6 |

`*RandomSchedule*` ran again at e7c8c85, with seeds 42000 to 42255 on ten 8-core machines. All 2,048 schedules passed.

## fdb4379 against f4528c2, under a hypervisor that was short of cores

Three rounds of `workloads events` on one 32-core machine. The first two old runs reached their timeout of 280 s. Every finished case
passed, with the digests above; those of 100 s were 28fb and abd6. The release's runs waited far longer, so these give no ratio.

| Case | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|---|
| 50 units | 81.86, 77+175 | 18.41, 82+124 | 5.26, 59+61 | 8.54, 86+44 | 3.52, 60+35 | 4.47, 85+36 |
| 200 setpoints/s | 56.23, 76+144 | 17.41, 77+104 | 4.60, 56+49 | 4.69, 58+31 | 3.05, 41+27 | 3.81, 55+29 |
| Unit faults | 43.86, 71+126 | 9.73, 68+73 | 3.78, 47+46 | 6.76, 77+36 | 3.42, 45+30 | 3.73, 52+30 |
| Loss, corruption | 11.43, 90+74 | 9.17, 88+64 | 3.92, 52+43 | 10.37, 92+38 | 2.94, 34+26 | 3.76, 48+28 |
| Duplicates | 19.90, 135+112 | 6.76, 105+50 | 7.06, 106+51 | 19.31, 125+53 | 3.93, 54+32 | 5.02, 73+36 |
| 100 s | Timeout | 203.83, 1524+1641 | 122.38, 1279+1287 | 68.85, 888+576 | 70.49, 1068+623 | 57.07, 833+578 |
| 25,000 pauses | | 2.65 | 2.24 | 1.35 | 1.49 | 1.44 |
| 50,000 | | 8.77 | 8.74 | 2.32 | 3.32 | 2.30 |
| 100,000 | | Timeout | 31.75 | 4.46 | 5.16 | 4.25 |
| Waiting, s | 3,263 | 1,814 | 425 | 194 | 45 | 39 |

## Campaigns and sweeps: 3ba36cb against f4528c2

One fresh 32-core AMD EPYC virtual machine ran three rounds of `batch_benchmark.py`, each f4528c2 and then 3ba36cb.

| | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|---|
| Campaign of 3,200 runs, s | 32.4 | 29.9 | 27.8 | 31.1 | 27.5 | 26.9 |
| Unit-seconds a second | 514 | 556 | 600 | 645 | 729 | 746 |
| Bisection, s | 27.7 | 29.2 | 27.1 | 22.9 | 22.0 | 20.9 |
| 256 timings, s | 438.0 | 383.6 | 314.1 | 45.8 | 46.8 | 40.9 |
| Virtual CPUs waiting for the host, s | 5.3 | 1.8 | 0.7 | 2.7 | 1.5 | 0.8 |

- Every campaign passed. The generators differ, so the old one simulated 16,654 unit-seconds and the new one 20,047.
- The old bisection is a loop of 7 runs, and passes from 283 Mbit/s. The new one has 23 points; single runs pass at 395 and fail at 265.
- The old timings are 32 runs at once, times 8. All 256 new points passed, and the first 8 had the digests of single runs of 3ba36cb.

`simulator_engine_test --gtest_filter='*RandomSchedule*'` of 3ba36cb ran with `GTEST_RANDOM_SEED` from 41000 to 41255, three at a time on
each of sixteen 8-core machines. All 2,048 schedules had one digest on their five scheduling paths, and none hung.

## 0f68564 against f4528c2

One fresh 32-core AMD EPYC virtual machine ran three rounds without a warm-up, each f4528c2 and then 0f68564:
`mission_benchmark.py --repeat-count 1 mission`. All six runs completed.

Cells are wall seconds, then user + system seconds. Each commit's digests were equal in all rounds. Every verdict was a pass,
except the new ones on 2 cores, which are `undecided`: that run ends during the dump.

| Case | Old 1 | Old 2 | Old 3 | Digest | New 1 | New 2 | New 3 | Digest |
|---|---|---|---|---|---|---|---|---|
| Default | 8.18, 111+113 | 8.54, 112+118 | 12.19, 135+129 | 13e4 | 6.70, 92+64 | 6.14, 82+64 | 6.32, 87+62 | 0930 |
| 8 cores | 20.13, 65+93 | 19.75, 62+93 | 21.25, 72+95 | 13e4 | 12.50, 46+52 | 12.80, 48+53 | 12.39, 47+50 | 0930 |
| 2 cores, 2 s | 17.11, 10+22 | 16.59, 10+23 | 17.72, 10+23 | 83f8 | 11.37, 9+14 | 10.72, 9+12 | 9.33, 6+12 | 3d12 |
| `inprocess` | 2.61, 29+3 | 2.71, 29+3 | 2.70, 29+3 | 13e4 | 2.70, 30+3 | 2.64, 29+3 | 2.67, 29+3 | 0930 |
| `inprocess`, 1 core | 10.28, 9+1 | 10.71, 9+2 | 11.41, 10+2 | 13e4 | 11.22, 9+2 | 11.53, 10+2 | 11.27, 10+2 | 0930 |
| Whole run, wall s | 62.3 | 62.2 | 69.9 | | 48.3 | 47.9 | 45.7 | |
| Virtual CPUs waiting for the host, s | 1.3 | 2.0 | 18.2 | | 2.6 | 1.2 | 0.8 | |

The third old run waited longest for the host, and has the slowest default time.

## e5321e6 against f4528c2

One fresh 32-core AMD EPYC virtual machine ran three rounds, each f4528c2 and then e5321e6:
`mission_benchmark.py --repeat-count 1 mission workloads`, with `options contention` added for e5321e6.

**Only the third round of e5321e6 has figures.** Each round had a timeout of 225 s, from an estimate of 180 s. The first two
exceeded it, and their output went through `cut`, whose buffer was lost with them. The third took 223 s, so the surviving
round is the fastest in total. There was no time to repeat the comparison. Do not put a buffering filter behind a benchmark
that can time out.

| Round | 1, old | 1, new | 2, old | 2, new | 3, old | 3, new |
|---|---|---|---|---|---|---|
| Wall, s | 90 | over 225 | 196 | over 225 | 104 | 223 |
| Virtual CPUs waiting for the host, s | 2 | 842 | 715 | 25 | 22 | 39 |

Cells are wall seconds, then user + system seconds. Digests were equal in the three old rounds. Every verdict was a pass,
except the new one on 2 cores, which is `undecided`: that run ends during the dump.

| Case | Old 1 | Old 2 | Old 3 | Digest | New 3 | Digest |
|---|---|---|---|---|---|---|
| Default | 8.35, 118+114 | 37.55, 176+213 | 7.98, 110+113 | 13e4 | 6.94, 98+68 | 0930 |
| 8 cores | 20.95, 69+96 | 26.95, 86+125 | 21.47, 69+99 | 13e4 | 15.24, 59+61 | 0930 |
| 2 cores, 2 s | 16.18, 9+22 | 25.83, 15+32 | 20.47, 12+26 | 83f8 | 11.98, 10+14 | 3d12 |
| `inprocess` | 2.37, 27+3 | 23.76, 76+36 | 2.76, 30+3 | 13e4 | 2.58, 29+3 | 0930 |
| `inprocess`, 1 core | 10.39, 9+2 | 16.13, 12+4 | 11.77, 10+2 | 13e4 | 11.56, 10+2 | 0930 |
| 50 units | 3.94, 48+56 | 10.54, 77+94 | 4.86, 56+62 | d1be | 3.81, 62+36 | ef62 |
| 200 setpoints/s | 3.66, 48+45 | 8.08, 75+66 | 4.13, 55+47 | a5f7 | 3.29, 45+29 | 5144 |
| Unit faults | 3.37, 44+42 | 6.59, 69+59 | 6.09, 66+58 | 2e0a | 3.03, 41+27 | 8079 |
| Loss, corruption | 3.64, 50+44 | 8.17, 94+62 | 4.87, 69+49 | 30c4 | 4.24, 63+28 | de3b |
| Duplicates | 5.60, 104+45 | 18.61, 136+108 | 7.27, 114+53 | b464 | 5.25, 83+35 | c5fc |
| Paced, 16 cores | | | | | 10.68, 79+77 | 0930 |
| `udp` | | | | | 8.31, 111+88 | 0930 |
| `shm` | | | | | 4.67, 75+36 | 0930 |
| Poll 350, 8 cores | | | | | 20.00, 79+79 | 553b |
| Poll 350 | | | | | 9.05, 130+88 | 553b |
| Poll 875 | | | | | 7.31, 90+86 | 51f1 |
| Poll 2,875 | | | | | 6.28, 84+65 | 7ece |
| `ulimit -v 8000000` | | | | | 7.03, 101+66 | 0930 |
| Two at once | | | | | 15.71, 159+217 | 0930 |
| 4 cores busy | | | | | 6.64, 88+62 | 0930 |
| All cores busy | | | | | 38.22, 64+187 | 0930 |

The paced run lagged by 4.1 ms at p50, 318.8 ms at p99 and 319.4 ms at most.

The new times are above those of [unit-scheduling.md](unit-scheduling.md), which other machines gave for earlier commits: 6.0 to
6.3 s on 32 cores and 11.1 to 12.4 s on 8. One run cannot tell whether the machine or a later change is the cause.

## The figures published with f4528c2

`baseline` is commit b27f1cb. The parts `runtimes` and `pacing` are in the benchmark of f4528c2.

### The mission (`runtimes`)

Ten plant seconds, as the median and range of five runs, alternating with the commit tagged `baseline`. All give the same
digest. The host was taking cores away during the two slowest rounds.

| Options | Goal | Time |
|---|---|---|
| None: `lockstep` over UDP | 10 s | 8.4 s (7.9 to 14.3) |
| `--transport shm` | 5 s, missed | 5.3 s (4.9 to 7.0) |
| `--runtime inprocess` | 2.5 s, missed | 2.65 s (2.52 to 2.91) |
| `--runtime inprocess --jobs 1` | 10 s | 9.6 s (9.2 to 10.5) |

`baseline` took 23.8 s (20.4 to 38.0) over UDP. `--jobs 1` uses one simulator thread; disk syncs run beside it.

Every worker waits for the slowest, so a run on several cores needs them to itself. Beside a build on every core, one mission
over UDP took 119 s. On a busy machine use `--runtime inprocess --jobs 1`, which gives the same history. Use `taskset` to give
simultaneous runs different cores.

### Limits

The first three limits were measured on a quiet host, beside missions of 7.5, 4.6 and 9.3 s.

| Structure | Limit | Reached | What remains |
|---|---|---|---|
| 720 processes over UDP | 4.4 s with no work, on 30 cores | 59% | The LANs, physics, archives and disks need cores of their own. A context switch and a datagram cost about 5 µs each |
| 720 processes over shared memory | 2.0 s with no work | 44% | The same, without the datagrams |
| One core | Debian's ns-3 needs 75 s for the control frames alone | 8 times as fast | The LANs take a fifth, the kernel a sixth and checksums 5%. A cycle touches 3 MB, so cache and TLB misses dominate |
| One process, all cores | A LAN's thread needs 71 µs for a cycle, and 158 µs in the dump | | Nodes run at most 400 µs ahead, so each worker's stalls stop the plant. Start-up and checking take 0.5 s, and waits for the disk 0.26 s, mostly for setpoints |

`journal/step-memory.md`, `journal/lockstep-speed.md` and `journal/lan-stages.md` have the profiles and the designs that lost.

### Pacing (`pacing`)

Lag behind the wall clock with `--speed 1`, in three runs of the mission, which kills a sensor at the peak of the dump.
Each run followed the deletion of another, which slows file creation; `journal/paced-lag.md` has the causes.

| Runtime | p50 | p99 | Maximum |
|---|---|---|---|
| UDP | 0.1 ms | 37 to 90 ms | 45 to 103 ms |
| Shared memory | 0.1 ms | 22 to 44 ms | 47 to 69 ms |
| `inprocess` | 0.1 ms | 8 to 28 ms | 22 to 51 ms |

### A controller's step

In `lockstep` over UDP a step takes 2.4 µs at the median and 8.7 µs at p99.9; the goal is 10 µs.
`step_time_benchmark scenarios/mission.toml duration_ms=3500` times every step of three identical runs, the discovery storm
included, and takes each step's median. That removes interrupts. The worst 100 cycles are the first, with 14 µs.

A run's report times one step in 13 and includes interrupts. Its p99.9 was 9 to 18 µs in `lockstep` and 4 to 6 µs in one
process on a quiet host, and up to 52 and 10 µs on a busy one.

### Size (`memory`, `scale`)

The mission's 724 processes and the simulator peak at 852 MiB of summed PSS. A run of 1 ms takes 0.5 s, from start-up
through the warm-up to the verdict.

Over an hour of plant time in one process, 10 units with 20 setpoints a second and 30 dumps grew from 115 to at most
131 MiB. The simulator remembers the last 250,000 request ids, and that hour had 72,000.

On one core of a busy host, six plant seconds with a grid fault and its dump cost, in single runs:

| Units | 10 | 20 | 30 | 40 | 50 |
|---|---|---|---|---|---|
| Seconds for each unit | 0.175 | 0.170 | 0.168 | 0.186 | 0.168 |

### Other commands (`tools`, `campaign`)

| Run | `check` | `export bridges` | With `--unit` |
|---|---|---|---|
| 40 units, 0.1 s | 0.06 s | 0.09 s | 0.01 s |
| The mission | 0.19 s | 0.24 s | 0.02 s |
| 50 units, 60 s | 0.32 s | 1.19 s | 0.07 s |

In one measurement, a default campaign simulated 29 unit-seconds a second on one core and 538 on 32. That is 58% of linear,
and the goal is 80%. On that machine 32 independent one-core campaigns reached 63%.
