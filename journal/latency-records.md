# Latency records, and a third round on the cost of a LAN

## Problem

In one process, the path from a published packet to its delivery was two fifths of the user time on one core. On all cores
each LAN's thread was the busiest. The goal was half the cost, with the same digest and network statistics. **It was missed:**
the path is a fifth cheaper in the mission, and only a noisy LAN costs half.

## Method

The machines, 32-core and 8-core AMD EPYC virtual ones, were busy, had no performance counters, and varied by 30% from run to
run. So two other measures were used.

- **Instructions.** A throwaway program replayed one LAN's recorded input under Callgrind, and compared a hash of all
  deliveries, hop events and statistics. The columns are 200 ms each of LAN B in the mission, and 100 ms of a LAN with 1% loss and
  1% corruption on every link of a unit's node.
- **Relative time.** Both builds ran the mission on one core each, at the same time, under `perf record`. A part's samples are
  given per 1,000 samples of the user code that did not change.

## Roofline

A steady cycle has 635 packets and about 5,200 computed hops. A hop needs about 30 instructions for its departure, shaper and
histograms, a packet 60, and the four merges 65 for each packet. With the background frames that is about 290,000 instructions,
or 26 µs at the 11 a nanosecond that an idle core reached. The start was 770,000, so half would have needed nearly every loop at
its minimum.

## Each change

Each row includes those above it.

| Change | Thousands of instructions a cycle: steady | Dump | Discovery storm | Noisy |
|---|---|---|---|---|
| Before | 770 | 1,175 | 2,074 | 3,610 |
| Latency records | 746 | 1,154 | 2,060 | 3,547 |
| Control frames stay on the fast path behind background frames; ring queues; no search for expired frames | 726 | 1,002 | 1,755 | 3,357 |
| Cheaper histograms, and a separate case for a record in the down loop | 698 | 973 | 1,719 | 3,323 |
| Only a group's new arrivals are sorted | 691 | 967 | 1,714 | 3,336 |
| The general path inlined | 680 | 927 | 1,620 | 3,075 |
| Frames that noise spares stay on the fast path | 683 | 931 | 1,625 | 1,318 |
| Sequential prefetches before a long window | 693 | 941 | 1,638 | 1,329 |

| Change | Part | Relative time before | After |
|---|---|---|---|
| Latency records | Publishing, confirming and tracking | 205 | 153 |
| No stalled store in a prediction; a forecast table of one byte for each flow | The same | 153 | 126 |
| An inbox's queues are prefetched, and not read by an addition | Inboxes, with the prefetches for a step | 144 | 93 |
| The first six changes of the table above | Both LANs | 422 | 412 |
| Sequential prefetches before a long window | Both LANs | 396, 397 | 369, 356 |
| Everything, three pairs of runs | All three parts | 788, 779, 738 | 610, 589, 596 |

**Latency records.** Nine in ten deliveries only confirmed a prediction. Each was copied into a channel, and its worker then
read the packet, the node and the tracker's message. Now the publisher passes 32 bytes for each LAN, the LAN stores the latencies
there, and the predictor checks both records and summarises them in one visit. A corrupt copy still has a `Delivery`. The earlier
sum over a packet's deliveries would also have noticed an intact original that arrived twice; the first records did not, and now mark a
second arrival. The predictions are not in time order, because of the pairs, so a first design with a plain queue would
have written a cycle's rows too early. A block has a mask instead.

**One core is bound by misses.** A tenth fewer instructions changed its LAN time by 2%. `send()` prefetched each frame's
route, buckets and port, but the nodes ran before the sweep and evicted them.

## Whole runs

The builds alternated on the 8-core machine. The digests were equal, and so were the reports' network sections for the 143
regression scenarios and six others.

| Run | Before, s | After, s |
|---|---|---|
| Mission, `inprocess --jobs 1` | 15.3, 13.1, 16.0 | 15.8, 16.8, 15.2 |
| The same under `perf`, an earlier round | 15.8, 17.3, 17.6 | 14.5, 13.0, 11.5 |
| Mission, `inprocess` | 4.85, 4.26, 4.61 | 4.45, 4.37, 4.23 |
| Mission, `lockstep` | 28.9, 28.2, 26.2 | 27.3, 25.6, 20.6 |
| 1.5 s with the noisy LAN, `inprocess` | 2.03, 1.54, 1.56 | 1.21, 1.24, 1.45 |
| The same, `lockstep` | 5.55, 6.12, 5.60 | 5.72, 5.70, 5.48 |

The two rounds on one core contradict each other, so they establish nothing; the relative times imply 10%. In one pair of
campaigns of 60 runs, side by side, the path took 6.1 s before and 5.5 s after, beside 12.1 and 12.3 s for the other user code.

## What failed or was not built

| Attempt | Result |
|---|---|
| A merge without branches | Slower: the room switch's sorting took 78 instead of 54 ms. Each step waits for the preceding load |
| A counting sort before the insertion sort | All sorting went from 213 to between 189 and 209 ms, which is at most 2% of a LAN. Dropped |
| Insertion distances of 4 and 32 instead of 12 | No gain |
| Sequential prefetches instead of all those in `send()` | No gain. A background flow's route and buckets have left every cache by its next frame, so they still need theirs |
| Huge pages for the whole heap | A tenth less user time, but two of four short runs spent 14 and 19 s in the kernel |
| A prepared frame for each flow | Estimated at 5% of the instructions, for 0.7 more misses a packet. Not built |
| The four racks as SIMD lanes | Estimated at 12% of the instructions with SSE4.2 and 16% with AVX2, for a second copy of the port logic. Not built |
| Reusing the results of an earlier, identical cycle | The only large gain in sight, but it would skip hops. Not built |

[An earlier entry](lan-fast-path.md) found that calls spoil the fast path's loops. One call of a pure function in an unlikely
branch, for the noise, cost only 1%.

## What remains

Of the 693,000 instructions, the down ports take 243,000, the up ports 128,000, taking in packets 92,000 and sorting 86,000.
No part has a hot spot. Sorting takes nearly a quarter of the time, because of mispredicted branches.
