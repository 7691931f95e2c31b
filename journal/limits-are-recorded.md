# Which limit holds a unit

## Problem

Two healthy plants got `fail` instead of `outside`, both within 0.002% of their twins.

- In a grid overvoltage the V/Hz limiter acts above the setpoint only because it overrides a limiter that raises the excitation. The regulator reported only the winner, so the checker
  inferred the loser from the currents. A limiter acts before its current is reached, so the inference [had a gap](handover-to-volts-per-hertz-gives-false-fail.md), and a
  [looser one](volts-per-hertz-excuses-weak-regulator.md) excused a weak regulator.
- A reactive-power request from below the range of setpoints moves the reference to that range. The [overshoot of that move](fast-transfer-into-setpoint-range-gives-false-fail.md) was not allowed for.

## Options

| Option | Result |
|---|---|
| Test whether the twin has the breach too | Not built. It has, in these runs and in a badly tuned plant alike, so the test cannot separate them |
| Repeat the run without limiters | Not built. A second run for each verdict, which a running plant's windows cannot have |
| Infer the loser with the limiters' gains | Not built. It copies the regulator's decision into the checker |
| **The regulator reports the overridden limiter too** | The inference is deleted. The weak regulator, which nothing overrides, still fails. The alarm now names both limiters |
| Count the move into the range in *W* | Fixed the test, but *W* also widens the envelope: one of 527 runs went from `outside` to `pass` |
| **Allow a tenth of that move only where the range counts as a limit** | It can change only `fail` to `outside`. It is the overshoot that any setpoint change may have |

The move is not in the state that a running plant's check carries over. It decays with 1.5 s, and each window repeats the 20 s before it.

Two rules about faults that interrupt a limit became one: the limit continues, for 15 s longer if no controller drove. Before, the excess could stay constant in those 15 s but not grow.
This too can change only `fail` to `outside`, and only after the loss of all controllers.

A history of format version 3 lacks the second limiter. There the V/Hz limiter counts on either side, so that no healthy stored run becomes `fail`.

## What was not removed

The envelope, the thermal allowance and the tracker of faults beyond the premise are most of the checker's voltage code. A run without the faults beyond the premise would replace the last two,
but needs the whole history and twice the time. Each of their clauses has a test of a false verdict behind it, so they stay. These fixes (2937fa69) add 7 lines to `src/control` and
`src/checker` together, and remove about 135 from `src/report`.
