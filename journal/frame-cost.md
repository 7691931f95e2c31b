# The cost of a frame

A unit receives 144 control copies and publishes 15 frames in each cycle, and all its node steps together have 7 µs.
The target was 20 ns for a received copy. The first run of `pubsub_benchmark` gave 49 ns at a bridge, 78 ns at a
controller and 67 ns for a publication.

Half of that was other jobs on the same cores: the same binary varied by a factor of two. Three alternating runs could
not rank the variants, so each figure below is the best, and in brackets the worst, of 36 alternating 10 ms runs.

| Variant | Bridge, ns a copy | Controller, ns a copy | Publication, ns |
|---|---|---|---|
| First version | 20.1 (53.8) | 21.6 (64.9) | 52.1 (74.6) |
| No whole-header copies | 18.6 (44.6) | 19.6 (56.7) | 43.9 (60.8) |
| And ISA-L's `crc32_iscsi_00` | 13.6 (32.3) | 17.3 (43.6) | 28.8 (49.7) |
| The same without `-fno-tree-slp-vectorize` (kept) | 13.8 (28.9) | 17.2 (43.5) | 28.9 (48.0) |

- **Header copies.** `perf annotate` put 48% of the receive loop on one 16-byte load from the stack, which copied the
  decoded header into `tl::expected` just after smaller stores had written it. Two such loads were 66% of
  `Publisher::write`. The loop now validates and then reads the fields, and the header is stored field by field.
- **The compiler flag** in rows 2 and 3 was meant to remove a similar pattern in the sequence window, with 9% of the
  loop's samples. It gained nothing and was dropped.
- **The checksum.** ISA-L's dispatcher selects its AVX-512 kernel here, which is slow on short buffers. One run, in ns:

| Bytes | 52 | 76 | 204 | 284 | 1,496 |
|---|---|---|---|---|---|
| `crc32_iscsi` (dispatcher) | 8.3 | 9.5 | 25.6 | 12.3 | 61.1 |
| `crc32_iscsi_00` | 6.4 | 7.1 | 9.9 | 15.2 | 59.3 |
| `crc32_iscsi_01` | 6.5 | 8.1 | 11.7 | 17.5 | 81.7 |
| A loop of `crc32` instructions, for comparison | 5.6 | 7.0 | 16.5 | 20.1 | 203 |
| `memcmp` with a verified copy | 3.7 | 4.9 | 5.1 | 7.0 | 24.7 |

Comparing the second copy with the first would save under 3 ns on a sample or command, before the cost of finding the
first copy, so it was not built. Discarding a duplicate without its checksum would let a link that corrupts every frame
pass path supervision. Every copy is checksummed.

## In the whole plant

The benchmark misled: with 724 nodes a participant's state has left the cache by its next step. In a profile of the
mission, 68% of the receive loop was the first load of the neighbour, and 84% of `Publisher::write` the first load of the
flow. The table gives shares of all `perf` samples in the first second of the mission (`inprocess`, one job) for three
alternating runs. Total times varied too much with other load to compare. The digest did not change.

| Variant | Reception and checksums, % | Publication, % | History cache, % |
|---|---|---|---|
| Before | 11.4, 10.7, 10.3 | 3.4, 3.0, 3.4 | 2.4, 2.3, 2.4 |
| Prefetch neighbours, windows and flows when the step begins | 10.2, 7.7, 7.6 | 1.6, 1.7, 1.6 | 2.5, 2.2, 2.4 |
| And the cache reorders slot indices instead of messages | 7.4, 7.5, 7.6 | 1.3, 1.2, 1.5 | 1.4, 1.4, 1.4 |

The neighbour load was still 41% of the receive loop, because only one checksum runs between the prefetch and the use.
So the state was made smaller: 32 bytes for each neighbour, which include its first topic's window and 16-bit step stamps
(before: 40 bytes and a separate 16), and 4 bytes for each accepted frame (before: 16). Cachegrind with a 1 MB last-level
cache, for each unit and cycle:

| Function | Instructions before | After | Misses before | After |
|---|---|---|---|---|
| `Participant::receive_frames` | 15,676 | 13,357 | 149 | 82 |
| `Publisher::write` | 2,133 | 2,149 | 22 | 19 |
| `LivelinessMonitor::check_leases` | 1,379 | 1,764 | 15 | 20 |
| The cache of peer states | 1,738 | 2,066 | 68 | 67 |

The lease check got worse, because it now reads two arrays. Together with `crc32_iscsi_00`, which the runs above did not
have, reception and checksums fell from 7.1, 7.4 and 6.6% of the samples to 5.4, 5.2 and 4.6% (first 500 ms, same
digest). The peer states' misses are the 12 copies of 280 bytes themselves, so the controller now caches a peer's
state only if it arrives early.

## Without `crc32_iscsi_00`

ISA-L never declared that kernel, and version 2.32 has removed it. Input of up to 320 bytes, which covers every control frame,
now goes through the compiler's `crc32` intrinsic, and longer input through ISA-L's dispatcher. Other architectures use only
the dispatcher. With both builds on one core at the same time, the user time of 1.5 s of the plant was 0.96 to 1.01 times
that before (four rounds). Unrolling the loop four times then took a controller's step from 9,130 to 8,378 instructions.
