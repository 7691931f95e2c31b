# Judging voltage by an envelope

## Problem

The checker excused any error for 5 s after any event, if the twin shared it, and for as long as a limiter acted. The twin
has the same regulator and the same grid, so it shares every fault of the tuning. These scenarios, now in
`tests/campaign/verdict_cases/`, show what that did:

| Scenario | Before | Now |
|---|---|---|
| A 450 ms fault: 29 pole slips, 20% overspeed | `pass` | `outside` |
| Both lines out: 28% overspeed | `pass` | `outside` |
| A growing swing, with a 0.01% blip every 4 s | `pass` | `fail` from 2.3 s |
| A trip in field-current mode | `pass` | `outside` |
| A limiter holds 0.934 pu for a setpoint of 0.9 | `pass` | `outside` |
| The run ends on a ramp, 3% from the setpoint | `pass`, worst error 0.25% | `undecided`, 9.2% |
| Five steps of 0.4% | `fail` | `pass` |
| The neighbours of a unit that trips | `fail` | `pass` |
| A start beyond the field limit | `fail` | `outside` |

`docs/guarantees.md` has the rules. The choices behind them follow. Those without a figure were decided on paper.

## Choices

- **The setpoint in force** comes from the bridges' firings. The controllers' rows were the alternative, but one isolated
  controller can hold a version that never reaches the machine.
- **A grid fault holds only its own part of G.** Holding all of it would let a negligible, endless fault preserve the
  excuse of an earlier line trip.
- **Reactive power is judged through the voltage that it asks for.** An envelope on Q alone needs a separate excuse for each thing that moves
  the bus: neighbours' setpoints, other stations, the fluctuation. The equivalent voltage follows the bus, so one envelope serves. Its
  width then follows an oscillation too, so the damping limit uses only the size of the request.
- **Limiters are named from the controllers' rows**, not the twin's. After one unit has tripped, the twin can be in another
  state. A controller that limits wrongly gains only `outside`, and fails `twin_deviation`.
- **The twin's trips and slips take one spare bit** of the machine row. Its speed and angle would have widened every row and needed a migration.
- **A failing unit sets G for the whole station**, itself included, from 5 s before the failure. Otherwise the sag before a loss-of-field
  trip is a `fail` of its own, and the trip that explains it is `outside`.
- **The tracker of faults beyond the premise was kept.** A second envelope that restarts at each loss of control has fewer
  constants, but the tracker had passed 183,000 runs.

## What went wrong

- **The limit on the speed alone passes a small unstable swing.** On one line without a stabiliser, a step of 0.5% gives
  |Δω| = 0.00011, which grows to 0.00020 in 20 s: a fifth of the limit. Nor does it see an oscillation with the breaker open, or
  one of the field at several hertz. Counting swings that do not decay finds this one at 10 s. The same plant on two lines
  (35% less every 2 s) still passes.
- **Relaxing hi towards r failed a healthy plant**, once in 2,000 runs. r is the slowest ramp that the plant may take. The
  voltage was far ahead of it when the operators lowered the setpoint, and hi fell with the setpoint at once. Each bound now relaxes towards
  the nearer of r and the setpoint.
- **The twin's field limiter acted 119 ms late.** The first guess was the single precision of the controllers' heat integral. The
  cause was the warm-up: the controllers run before time 0 and count that heat, and the twin did not. The distance fell from 1.04% to 0.0001%.
- **An erased setpoint became a `fail` once the time to recover had passed**, because the plant rightly regulates to the older one for ever. The
  unit now stays displaced.
- **An envelope without overshoot failed healthy plants**, in 2 of 260 runs of 20 s; the short runs had not shown it. A unit ended a ramp of 10%
  just as its neighbour began one, and undershot by 1.0%. With `limiters_enabled = false`, nine units that step by 10% overshoot by just over 1% too.
  The band now grows by a tenth of what is left of the unit's and its neighbours' setpoint changes.

## Cost

The machine rows are read once more. `peerex check` of the mission, three alternate runs on a loaded machine, user time:
0.53 to 0.58 s before, 0.60 to 0.63 s after.
