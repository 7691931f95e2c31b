# The tail of a controller's step time in lockstep

## Problem

Reports showed a p99.9 of 16 to 54 µs against a goal of 10 µs, with a median of 2.4 µs and a p99 of 6 µs.

## Cause

A loop that only reads the clock on an otherwise idle core saw 571 to 1,124 gaps of over 8 µs each second, of 43 to 72 µs
on average. A 2.4 µs step meets one in 0.14 to 0.27% of cases, so the 99.9th percentile measures this virtual machine's
interrupts. In one process a step is half as long, and the share is near or below 0.1%.

## Measuring the step itself

The thread's CPU clock needs a system call, and in general counts interrupts too. The machine has no performance
counters. Dropping long samples would assume the answer. But runs are deterministic: `step_time_benchmark` times every
controller step in three runs and takes each step's median. A slow step stays slow, with its cache misses and page faults.

| Mission's first 3,500 ms over UDP, with the discovery storm | p99.9 in three measurements |
|---|---|
| All samples | 46.1, 43.0, 26.1 µs |
| Median of each of 558,882 steps | 8.2, 8.7, 7.6 µs |
| The same, in the worst 100 cycles (the first) | 18.4, 17.9, 14.3 µs |

Of the 35 windows of 100 cycles, 6, 7 and 2 exceeded 10 µs. The one in which the storm begins never did, and the next
once, with 11 µs. The cause of the first window's tail was not found; first use of pages is the likely one.

The report keeps the monotonic clock, which is an upper bound.
