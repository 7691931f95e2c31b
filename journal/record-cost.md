# Cost of records

## Problem

The mission's dump is 147 MB in 104,880 chunks. It is spooled once and stored twice (221 MB of rows each), and 240
sensors feed their rings in every cycle. Times below are from a 32-core AMD EPYC virtual machine with a load average of
about 35, so they are noisy; the counts do not depend on load.

## Syncs

An archive writes each record in 14 pieces of 66 KiB, at most three in a step, from a 132 KiB window for each sensor.
Buffering whole records instead would touch 221 MB and end in 240 long steps. With `StorageRequest::defers_sync`, only
the last write of a file syncs. `strace -f -c` on the first 5 s of the mission, all nodes:

| | `fdatasync` calls |
|---|---|
| Every batch of writes syncs | 8,536 |
| One sync for each data file | 2,288 |

## Idle sensor step

Misses of a 1 MB cache for each unit-cycle (six sensor steps) in the sensor's own functions, by Cachegrind on the steady
mission. The ring's writes, 19 lines for each unit-cycle, are counted under `memcpy` in both rows.

| | Misses |
|---|---|
| Each component checks its own state | 56 |
| Hot fields in two lines; disk, spool and uploader skipped without a record | 19 |

## Prefetching and timestamps

`records_benchmark`, CPU time, nine alternating runs, median (range). Each change affects only its own row.

| Change | Before | After | Kept |
|---|---|---|---|
| Prefetch the ring's next block (idle sensor step) | 287 ns (183 to 315) | 123 ns (84 to 259) | Yes |
| Prefetch a chunk's rows (assembly of one dump) | 75 ms (61 to 111) | 71 ms (61 to 106) | No: within the noise |
| Fixed-point timestamps instead of a division for each row (the same) | 83 ms (56 to 117) | 75 ms (61 to 111) | Yes, but the gain is within the noise |

A second build with the unchanged sensor gave 224 ns (146 to 330), which shows the size of the noise.

## What remained

During the dump an archive's step exceeds its 100 µs budget on the test machine: 442 µs at the 99th percentile of the whole
mission, against a median of 3.8 µs. Its largest parts are row encoding into cold memory, CRC32C and copies.
`dump-cost.md` continues from there.
