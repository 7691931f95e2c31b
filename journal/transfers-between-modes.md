# Transfers between modes start from the machine, and their ramp depends only on the requests

## Problem

Three known false fails had two causes in the regulator. The checker was right each time: the plant did not do what the manual says.

1. **A reference that a limit left behind.** `field_current` 2.6 pu, held at 2.02 pu, left a reference of 2.6 pu. The next mode's tracker started from that value, so a return
   began above the operating point ([first report](limited-field-reference-survives-mode-change.md)). The voltage reference had the mirror defect, which nobody had reported:
   after a limited voltage setpoint and a short stay in another mode, the transfer spent up to 6 s beyond the limiter. That failed 33 of 45 such runs.
2. **A branch on an instant that noise decides.** After de-excitation, a voltage request got the soft start until the field-current ramp had arrived, and the transfer, ten times
   slower, from then on. Plant, twin and envelope each arrive in another cycle, so [each earlier fix](voltage-request-at-end-of-field-ramp-gives-false-fail.md) only moved the window.
   This also blocked the [filter](field-current-request-in-de-excitation-fails-twin.md) that keeps one noisy sample out of that ramp.

## Options

| For cause 1 | Result |
|---|---|
| Judge the plant against its twin, and the tuning on the twin | Not built. The twin has the same law: 23 of the 26 failing runs among the first 1,063 of the sweep left the envelope within 0.04% of it. The breach would move to the twin and still be `fail` |
| Anti-windup of the field reference | Not built. After every temporary limit the current would return at 0.1 pu/s instead of at once, and the envelope would have to follow |
| A separate tracker for each loop | Not built. Exact, but one more replicated component, and so new wire and history formats |
| On leaving `field_current`, set the reference within 0.02 pu of the measurement | Fixed the reported runs. But 2 of 60 runs that leave the mode during a short circuit kept the fault's current, and went from `pass` to `fail` |
| **The same, with 20 times the voltage's distance from its tracker added to the 0.02 pu** | 0 of 200 such runs fail. It also covers a current that the ceiling holds, and the current from before a load rejection. That lowered a reference in `setpoint_moves_away_during_a_transfer.toml` by 0.0013 pu; the first guess, too small a margin, was wrong |
| Any transfer skips what a limiter cuts off | Fixed the mirror runs. But the reactive-power loop then outran its own ramp in grid overvoltages: 6 of 1,799 runs went from `undecided` to `fail` |
| The same in voltage mode only | The V/Hz limiter's brief action at a load rejection ended a whole transfer. A regression scenario no longer reached its situation |
| **The same, and only as far as the measured voltage** | The mirror runs are `outside`, and that scenario is unchanged |

| For cause 2 | Result |
|---|---|
| Keep the soft start throughout field-current control | Not built. The flag is then noise-dependent at the soft start's end, and a changeover hours later would be a downward step |
| Always a soft start with the breaker open | Not built. It gives up the bumpless changeover at no load |
| Always the transfer | Not built. From 0.2 pu it takes 80 s |
| **The request selects the ramp. Below `setpoint_min_pu`, an unloaded transfer has at least the soft start's rate** | The rate falls as the reference rises, so an offset from noise shrinks. With the soft start's rate even where it is lower, it would grow 50-fold in one tested configuration |

Field flashing then cannot depend on the soft start's flag. It needs a low voltage, an open breaker, and a field current below 1 pu, which excludes a breaker that opens in a short circuit.

**Cost.** A voltage request during a field-current ramp after de-excitation needs 10 s for the last 0.1 pu instead of 1 s. After that ramp, it is faster than before.

## Comparison with the previous release

2,000 random runs of one or two units mixed mode changes, limiters, exciters, ramp rates and grid events. They ran on the code of 2937fa69 before its last rebase.

| f9ad183 | Now | Runs | Cause |
|---|---|---|---|
| `pass`, `outside`, `undecided` | The same | 1,938 | |
| `fail` | `outside` | 14 | By their first violations, a stale reference or an overridden limiter |
| `fail` | `pass` or `undecided` | 5 | Two noisy ramp starts, one stale reference, and two overshoots of a fast soft start that is now a transfer |
| `undecided` | `pass` | 11 | Not examined singly. Most have an open breaker, where the transfer from a low voltage is faster |
| `pass` | `undecided` | 5 | The cost above: the run ends on the slower ramp |
| `fail` | `fail` | 27 | 24 have a ramp of 3 to 100 times the default rate, and those examined overshoot. Two resynchronise in `field_current` mode, and one swings with a tightened stator limit; these three were not investigated |

Of 335 runs aimed at the causes, 33 went from `fail` to `outside` and 3 from `undecided` to `pass`, and the rest kept their verdicts. In the 90 after de-excitation, the worst distance from the twin fell from 0.17% to 0.053%.

A campaign of 1,000 runs with seed 340117 has no failure in either program, and 17 runs of each have the verdict `fail`. `outside` rose from 436 to 457, `undecided` fell from 404 to 385, and `pass` from 143 to 141.
That program also has this release's other changes, and the differences were not traced to single runs.
