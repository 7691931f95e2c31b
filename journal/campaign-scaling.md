# Campaign throughput on 32 cores

## Problem

The benchmark gave 81% of linear on 8 cores and 54% on 32. The target is 80%.

## Causes

- **Unequal workloads.** It ran 60 runs for each job and counted runs. The first run with 40 units is run 99, so one job had
  none and 32 jobs had ten. It now runs 199 for each job and counts plant time summed over units.
- **The machine.** 32 copies of a one-job campaign, which share nothing, reached 74%, 76% and 88% of linear in three measurements.
- **Page faults.** Each run had a new process, and took 3,600 faults.
- **Threads.** A run's disk threads woke on other cores. One job took 8.1 s of CPU unpinned, and 5.1 s pinned.
- **The last runs.** A long run could start last.

I had suspected a kernel lock. With one unit the campaign equals the independent copies, so none is particular to it.

## Changes

All figures are for `--seed 200 --set plant.unit_count=1` on a shared 32-core machine.

| Change | Before | After |
|---|---|---|
| Workers are reused and keep freed memory; 30 runs on one core, twice | 3.53 and 3.45 s; 108,000 faults | 2.99 and 3.06 s; 38,000 faults |
| With as many jobs as cores, each is pinned; 40 runs on one core, once | 6.2 s | 5.0 s |
| The last 64 runs for each job start longest first | Not measured by itself | |
| `format_scenario` reads the reference plant once | At most 2.8% of a run | Not measured by itself |

| Plant seconds per second | One core | 32 cores | Of linear | 32 independent copies |
|---|---|---|---|---|
| After | 21.0 | 506 | 75% | 500 |
| After, with the host busier | 11.9 and 14.2 | 335 | 74 to 88% | 335 |
| Before, just after the first row | 15.5 | 440 | 89% | |

The changes help one core more than 32, so throughput rose and its share of linear fell. One core's rate varied from 12 to 21
within a quarter of an hour, so the share is uncertain by more than its distance from the target.

On a fresh machine with generated plants, in one run of the benchmark, one core did 29.0 unit-seconds a second and 32 did 538, or
58% of linear. The independent copies did 587, or 63%. The target is missed, and the campaign has 92% of what the machine gives. I
did not separate shared physical cores, memory bandwidth and the kernel as causes of that limit.

A reused worker can carry one run's memory damage into the next. Shrinking still uses a new process for each trial.

## Fault timings on 8-core machines, with runs on files

At commit 1620ed8, in millions an hour on each of about 127 machines, as median and range: 9.2 (6.3 to 14.0) with one unit, 7.5 (5.5 to 11.3) with
generated plants, and 2.8 (1.3 to 5.0) with 40 units. `runs-in-memory.md` continues from here.
