# What the fixes of 0.3.0 cost the mission

Commit 27dcea1 alternated three times with release 0.2.0 (e01da04) on an otherwise idle 32-core AMD EPYC virtual machine. Each time is that of the whole
`peerex run scenarios/mission.toml`, in seconds. Every run passed.

| Case | 0.2.0 | 0.3.0 | Ratio of the medians |
|---|---|---|---|
| 724 processes, 32 cores | 5.96, 5.80, 5.71 | 6.15, 6.44, 6.28 | 1.08 |
| 724 processes, 8 cores | 12.36, 12.96, 12.82 | 12.38, 12.32, 13.02 | Within the ranges |
| `inprocess` | 4.92, 2.44, 2.54 | 2.38, 2.45, 2.60 | Within the ranges |
| That on one core | 13.47, 9.98, 10.93 | 10.81, 10.99, 12.51 | Within the ranges |

The hypervisor withheld 8.8 CPU seconds from the first round of 0.2.0. The 8% was not attributed to single fixes; the stability test and the added syncs are candidates.

## The final code

Commit 9209f3d, by the same method on another such machine. Every run passed. A first series was discarded, because a leftover plant was using four cores.

| Case | 0.2.0 | 0.3.0 | Ratio of the medians |
|---|---|---|---|
| 724 processes, 32 cores | 5.13, 5.07, 7.43 | 5.19, 5.80, 6.33 | 1.13 |
| 724 processes, 8 cores | 12.53, 14.91, 14.33 | 14.60, 15.40, 15.21 | 1.06 |
| `inprocess` | 2.25, 2.28, 2.27 | 2.88, 2.70, 2.78 | 1.22 |
| That on one core | 10.87, 14.08, 11.16 | 10.72, 13.86, 12.55 | 1.12 |

## The fixes of 0.4.1

The mission on 32 cores, five runs of each build in turn, as wall time of the whole command:

| Build | Median | Range |
|---|---|---|
| 8012e8ca | 5.08 s | 4.93 to 5.17 s |
| 662b2200 | 4.93 s | 4.90 to 5.24 s |

That is no measurable change. A plant on several hosts was not timed under load. A tester saw, in a few samples on a loaded machine with 6,312 records on three hosts, a start of 11 to 19 s against 7 s, and a `down` of 8 to 10 s
against 4 s. Both now compare or read the nodes' files. Each bug's own file has its other costs.
