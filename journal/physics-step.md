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
