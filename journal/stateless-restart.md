# A restart whose effect appeared after a second

## Problem

In `restart_during_a_large_step.toml` all four controllers restart for 8 ms during a 9% step. The voltage stayed within
0.05% of the twin's for a second and then left it by 0.35%, too late for the checker to attribute that to the restart.

The first guess was the step limiter, whose base restarted 0.16% behind. But a lag shows at once. The stabiliser hid it:
it took a power 0.011 pu below the turbine's as the mean. Such an error reaches the output until the ramp-tracking filter has
followed it, and changes sign on the way. It cancelled the lag first, and then added to it.

## Decision

After a restart, T9 starts at 0.05 s and grows by 0.04 s per second to its setting, with T8 in proportion. The filter's input is
nearly 0 in a rotor swing, so its time constant hardly affects the damping. The reduction uses the state of the eighth stage, so
the wire format is unchanged and a filter of order 8 has no reduction.

A sweep restarted the controllers at random times in 3,000 runs, a quarter each near that scenario, in steps of up to 10%, in the
other three modes, and after a grid fault or a line trip. "Growth" is a run's largest deviation over that in the first second, among
runs above 0.15%. A late breach needs a growth above 4.

| | Failed | Worst growth | Median deviation in the four groups | Worst |
|---|---|---|---|---|
| Before | 2 | 10.6 | 0.50%, 0.44%, 0.29%, 1.04% | 8.3% |
| After | 0 | 2.0 | 0.45%, 0.33%, 0.29%, 0.45% | 6.4% |

With the scenario's restart moved from 230 to 299 ms, 3 of 70 runs failed before, and none after. The scenario itself still
deviates by 0.35%. The lag now shows at once, so the verdict is `outside`, and the deviation ends with the ramp.

## What failed

| Option | Result |
|---|---|
| Infer from the setpoint's age how much of the immediate 0.02 pu is used | Median near the scenario 0.88% (linear) or 0.50% (quadratic), not 0.43% |
| Start at 0.05 s after a cold start in a grid fault too | Speed noise gave 0.098% within the premise. A start at which no bridge holds a command uses a longer time (below) |
| Growth of 0.15 s per second | One run was 0.95% from the twin after 4 s |
| Growth of 0.08 | 0.16% from 8 s after a restart in a swing; 0.06% with 0.04 |
| Reduce T9 only if the field voltage shows a transient | 0.48% in a small swing, where that difference passes through 0, not 0.14% |
| Assume the dispatch while the unit reloads after a load rejection | 0.82% after 15 s. Below 60% of the dispatch the measured power is now used: 0.02%, and a peak of 0.71%, not 5.8% |

## When the bridges restart too

That looks like a first start, which began at 0.3 s. One of 256,000 campaign runs then failed: the voltage stayed just within 0.2%
of the twin's for 5 s, and left it again. The last column is the worst of 40 seeds for a cold start in a grid fault.

| Initial T9 | Deviation at 1 s | From 6 s | Cold start |
|---|---|---|---|
| 0.3 s | 2.65% | 0.21% | 0.026% |
| 0.15 s | 2.19% | 0.11% | 0.038% |
| **0.1 s** | 1.64% | 0.08% | 0.043% |

## Costs and limits

- The short filter passes more noise. A restart in a steady state deviates by up to 0.065% in 40 seeds, not 0.024%.
- Late in a reload the dispatch is still assumed. After 15 s the deviation is 0.18%, or 0.26% if the bridges restart too. With
  the former T9 of 0.3 s it was 0.04%.
- The ramp's base, the integrator and the limiters' heat are still lost, and lost heat can show long after a second. Removing
  that needs a copy of the state outside the controllers, which was not built.
