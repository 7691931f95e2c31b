# Which network mechanisms are on by default

## Problem

Priority queues, source shaping, policing, asynchronous shaping and preemption each cost hardware features and simulation
time. `benchmarks/network/compare_mechanisms.py` runs the 40-unit dump under each; `docs/network.md` has the table.

## Findings

- Priority alone protects control (57 µs), but the unshaped dump loses 149,044 record frames. Source shaping alone gives
  161 µs and no bound. Together they give 57 µs with no loss, and the dump takes 2.96 s instead of 2.80 s.
- Policing and asynchronous shaping change nothing in a healthy plant. With a sensor babbling control frames at line
  rate, other nodes' worst latency is 5,230 µs with neither and 61 µs with either or both.
  Without asynchronous shaping the reference plant has no unscheduled bound, because bursts grow at each hop until a queue
  can overflow. Only the policer rejects a wrong class or size. Both are on.
- Preemption lowers the bound from 108.5 to 59.8 µs, and from 260.7 to 102.2 µs with 100 Mbit/s field links. It was
  expected to halve the measured latency too, but that fell only from 57.1 to 51.9 µs, and not at all with the slow links.
  It is off, because gigabit links leave a margin of 3.7 without it and it needs support at both ends of each link.

| Simulation cost | Instructions per LAN and cycle of the dump benchmark |
|---|---|
| Default | 1,120k |
| Without policing | 1,107k |
| Without asynchronous shaping | 1,026k |
| Without priority queues | 2,115k |
| With preemption | 1,314k |

## A wrong choice: the maximum residence time

It was first 5 ms for control, so that the shapers would never discard traffic that conforms to its bucket. A fault
campaign then broke the deadline within the premise. A bridge babbled, and its switch rebooted for 1 ms. The reboot
refilled that switch's buckets but not those of the next switch, which held the excess frame and the healthy samples behind
it: 1,585 µs. With a limit of 50 µs the excess frame is discarded, and the same scenario gives 47 µs. Scheduled frames are
never held, so they lose nothing. The price is that the unscheduled bound now covers only delivered frames.

Two other remedies were rejected without being built. Keeping the buckets across a reboot is not something a switch can do.
Starting them empty would drop healthy frames after every reboot.

## Duplicates bypass the meters

A link that duplicates every frame doubles a flow's rate, and a meter would then drop originals. The fault exists to test
duplicate elimination on a path that still works, so duplicates use bandwidth but no tokens.
