# One physics step for staggered units

## Problem

Forty units sample and fire at forty different instants, but share one bus. A network solution at each instant would cost
forty times a global step, and this step is serial.

## Design

One Heun step covers the cycle with the previous firings. Each sample is interpolated at its unit's phase, and the next step
adds the field flux for the time after each unit's firing. Without noise, plant and twin agree within 1e-6 pu at every phase
through a step and a fault. Sine and cosine are polynomials, because the C library selects its code by CPU.

## Measurements

`physics_benchmark` on an AMD EPYC that other jobs kept busy, old and new alternately. Contention moved each figure by up
to 70%, so only the transducer's gain is certain.

| `StationPhysics::step`, 40 units and twins | µs |
|---|---|
| First version | 17.1, 16.1, 15.6 |
| Inlined rates, and a first-order rotation in the corrector (reverted) | 18.6, 16.7, 16.6 |
| The same with `-fno-tree-slp-vectorize` | 11.3, 13.9, 13.4 |
| First version, measured again (best of 4 each) | 20.5, 16.0, 16.0 |
| First version with only that flag (kept; best of 4 each) | 12.1, 11.7, 20.1 |

| `Transducer::read` | ns |
|---|---|
| Two SSE2 halves, SplitMix64 noise | 216, 204, 215 |
| Vector xorshift noise | 257, 198, 199 |
| First version, measured again | 262, 242, 193 |
| Eight lanes with an AVX2 clone, and xorshift (kept) | 165, 161, 166 |

The step's profile is flat: no function exceeds 12%. A structure of arrays across machines is the next option; it was not
built, because the step is under 2% of a real-time cycle.

## Eight phasors at a time

Once all workers waited for this step, it was measured again. The rotor's phasor was 22% of it: one chain of 22 dependent
operations, twice for each machine. Eight now go through one vector, with the same operations in the same order. In the same change
the rates were inlined, and `set_supply` copies its argument by member, because a wide load had waited for the caller's byte
stores (11% of the step, now 4%). They were not timed separately.

| Twelve alternating runs on a busy machine, µs | Best | Median | Worst |
|---|---|---|---|
| Before GENROU, governors and profiles | 11.1 | 15.0 | 19.8 |
| With them | 11.8 | 15.4 | 16.9 |
| With them and this change | 9.8 | 12.9 | 18.2 |

The twin is about 45% of what remains, and no node needs it. Running it after the samples are published would save at most 9 µs a
cycle, 2 to 3% of the mission on 32 cores, and only while the physics' worker is idle. It would need its own rows, and would have to catch
up at each breaker operation and each exchange of a cascade. It was not built.
