# A fast path for ordinary control frames

## Problem

After [the first tuning](lan-speed.md) a LAN still took about 21,000 instructions per unit and cycle, or 160 per computed
transmission. An estimate from the minimal instruction sequences, 40 for a hop to a switch and 46 for one to a node,
promised half of that. Deliveries and statistics had to stay identical.

## Changes

Counts are Cachegrind's, per unit and cycle of the steady mission on one core. Each row includes those above it.

| Step | Instructions of the whole program | Of both LANs | Misses of a 1 MB cache, whole program |
|---|---|---|---|
| Before, with a 32-byte `Delivery` | 157,544 | 42,466 | 1,207 |
| One cache line per port; queues of frame indices; a bit set of active port groups; merged deliveries | 151,287 | 37,652 | 1,149 |
| `FastPath`: loops without calls, which stop at the first unusual hop | 148,168 | 34,500, by difference | 1,151 |

- **Merged deliveries.** A frame's arrivals at a unit's controllers are one item with 16-bit offsets: 19 items per unit and
  cycle instead of 44. Receiving them fell from 9,254 to 7,698 instructions.
- **`FastPath`.** The first attempt compiled the general code a second time with a template flag. Its cold calls made
  GCC reload everything: 70 instructions per switch hop and 110 per node hop. Without calls it is about 45 and 80, and the
  general code needs no flag.

The estimate was wrong, because it left out the addressing and the spills of a loop with over 16 live values. With a warm
cache the benchmark gained little, and discovery floods, which lost their inlined path, became slower. These are five
alternating runs on a busy host, in µs per cycle.

| Traffic | Before | After |
|---|---|---|
| Steady | 58, 61, 63, 64, 100 | 47, 52, 54, 59, 61 |
| Dump | 84, 87, 91, 93, 101 | 68, 73, 89, 92, 102 |
| Dump and discovery | 152, 170, 179, 200, 209 | 191, 200, 203, 241, 246 |

Discovery makes 2 to 3% of the mission's transmissions, so that was accepted.

## Misses of background frames

On one core a LAN's state is evicted between windows, and the few background frames touch state that no other frame
brings back. Shares are of a profile of the whole mission on one core, before and after the three changes together.

| Change | Functions | Before | After |
|---|---|---|---|
| One window of record transmissions for all ports | Those of the window | 1.14% | 0.23% |
| Queues from a pool instead of a table of 400 KB | Offering to a busy port | 1.80% | 1.12%, and 0.43% in a caller of the pool |
| Prefetching a stream's maximum latency | `forward_down` and `send` | 8.68% | 8.58%, which is noise |
| | All LAN functions | 22.3% | 20.9% |

## Not built

The four racks as SIMD lanes would save an estimated 4,500 of the remaining 17,400 instructions per LAN. They need a second
representation of port state that fits one shape of topology. [Two threads for each LAN](lan-stages.md) shortened the
critical path more.
