# The end of a run, `check` and `export`

## Problem

A mission run spent 330 ms after its last step, on 32 cores. `perf record` samples in 10 ms buckets showed one or two busy
threads for most of it. The figures are single runs on a shared machine, to the nearest 10 ms.

| Stage | Before | Change | After |
|---|---|---|---|
| Freeing the simulation | 110 ms | None here | |
| Closing the history | 60 ms | The last blocks and the LANs' statistics are encoded in parallel | 50 ms |
| Checking | 70 ms | Only blocks that no cursor read are verified separately | 90 ms |
| Reports | 100 ms | The LANs' statistics, 1.4 MB, go into `report.json` as text; the page parses each LAN in its own task | 70 ms |

Closing gains little, because the kernel serialises writes to one file: half the samples of four threads are in its lock.

Verifying the unread blocks last made the check slower on 32 cores. I had guessed that few remain, but the waveform checksums
outside records are never read, and one task for each segment took 30 ms for them. They are now verified in tasks of 1,024
blocks. On one core the second read of every block had been 7% of `check`.

What remains on one core is mostly copying: 19% for the 426 MB of node files, 16% for history blocks, and 17% for decoding.

## A long run

An input that nothing was tuned to: one unit for 600 s, with 200 setpoints a second and 8,500 faults. `check` took 16.4 s of
user time, 80% of it in `liveness`, which rebuilt interval sets of the whole run for each alarm and each death. They are now
built once for each observer, and intersection and difference search the larger set. It takes 4.1 s. A quarter of that decodes
whole blocks for the five rows around each of 3,603 rejoins.

## Export

`export` started its threads again for each round of tasks, and none worked while the text was written. They now take turns
at the output. The mission's `controllers` table on 32 cores went from 0.18, 0.22 and 0.22 s to 0.17, 0.20 and 0.20 s, which is
within the noise.
