# Switchings in the records

## Problem

A record showed a short circuit at 1,500 ms from as early as 1,499.06 ms. The waveforms of a cycle were interpolated
between the phasors of its two sampling instants, so a step anywhere in the cycle became a ramp across all of it. A
sensor fault likewise scaled the whole block that contained its start. An engineer who compares a record with a relay's
would put the events in the wrong order.

## Options

| Option | Result |
|---|---|
| Hold the earlier phasor for the whole cycle | Never early, but up to a cycle late, and smooth changes become stairs. Not built |
| A phasor at every integration step | Exact, but each snapshot grows and each block needs several passes. Not built |
| Detect a step by comparing phasors | Needs a threshold, because Heun's predictor makes consecutive steps differ slightly. Not built |
| Pass the phasors before and after each switching | Chosen. A cycle without one takes the same single pass, and reads one more word of the snapshot |

A switching is a scheduled change, a trip, a wait for synchronisation, or any difference between the grid at the end of
one integration step and at the start of the next. The last covers the other stations of a cascade without knowing of them.

A snapshot has room for four switchings, because it is copied through shared memory. Further ones merge into the last,
which makes them late and never early.

## Triggers

A sensor ignores a contact's change across a skipped step. Otherwise a sensor that was paused during a load rejection
would give the unit a second trigger when it resumed.

`trigger_us` differed from the `.cfg` in two ways: the table had fractions of a microsecond where the unit count does not
divide the cycle, and a running plant's list left out the unit's phase, up to a whole cycle.

## Cost

`physics_benchmark`, old and new alternately, four times each on a loaded machine: `read_transducer` 89 to 121 ns before
and 96 to 105 ns after; `step_station` 11 to 19 µs before and 13 to 17 µs after. A first version took the start of the run
for a switching, so the benchmark, which repeats that snapshot, showed the cost of a cycle with one: 180 to 212 ns.
