# History encoding

The mission has about 8 million rows, 447 MB as stored structures. Writing, hashing, checking and reporting had about
1.3 s of one core between them. All times here were taken on a 32-core EPYC virtual machine that other jobs kept at a
load of 16 to 40, so the same binary varied by up to 2x. Sizes are exact.

## Encoding

`history_benchmark RUN` on the mission's rows, in blocks of 512 rows; two runs.

| Encoding | Size | Time |
|---|---|---|
| Rows, zstd 1 | 138.6 MB | 1,630 and 1,785 ms |
| Rows, zstd -1 | 142.0 MB | 1,314 and 1,944 ms |
| Word deltas against the previous row, zstd 1 | 81.4 MB | 869 and 1,174 ms |
| Word deltas, zstd -1 | 89.0 MB | 705 and 927 ms |
| Stride deltas by column, in byte planes without the empty ones, zstd -1 | 69.7 MB | 261 and 369 ms |

Times, cycle numbers and setpoints advance by a constant stride, so their columns have no planes, and zstd sees 106 MB
instead of 447 MB. The zstd level on those planes, three alternating runs:

| Level | Size | Time |
|---|---|---|
| 1 | 69.5 MB | 439, 517, 586 ms |
| -1 | 69.7 MB | 316, 362, 389 ms |
| -5 | 71.9 MB | 214, 300, 340 ms |
| **-50** | 82.2 MB | 157, 182, 304 ms |
| -100,000 (stores) | 105.8 MB | 149, 149, 179 ms |

Encoding at append time was not built: it would keep the previous row hot for each of 800 streams, where a plain copy
touches only a cursor and the destination.

## Appending

The guess was that encoding would dominate. In the simulator the 72-byte copy cost three times as much as hashing,
planes and zstd together: the plant's working set evicts everything between cycles, so each append misses on its cursor
and then on its destination. Share of `perf` samples in the simulator's functions that collect and append rows, for the
first 1,450 ms of the mission on one thread, three runs with the variants side by side:

| Variant | Share |
|---|---|
| A cache line for each cursor, buffers from malloc | 4.6, 5.0, 5.3%; in a second batch 5.1, 5.9, 6.0% |
| Prefetch of the stream's next row | 5.2, 5.3, 5.6%: the line is evicted before the next cycle |
| Buffers on huge pages | 3.7, 4.5, 4.5% |
| **Huge pages, and four cursors to a line** (second batch) | 3.7, 4.2, 4.3% |
| The same, with a prefetch through the neighbouring cursor (second batch) | 3.6, 3.7, 3.7% |

The last reads a cursor that another thread may be writing, so it was dropped. Packed cursors are shared between threads
only when one unit's nodes are spread over workers, where a context switch per step costs far more.

## Reports

The network's statistics, about 10,000 JSON objects, were first inside the manifest, which each command parsed two or
three times. The allocator and JSON functions were about a third of the profile of `peerex check`. They now have their own
file, which only the two report writers parse, concurrently.
