# Speed measurements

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
