# Tuning the stabiliser

## Problem

Four requirements conflict: double the damping, keep voltage within 3% from 100 ms after the mission's fault, stay within
0.05% of the twin, and settle a line trip within 5 s. Without a stabiliser the plant is unstable on one line.

## Options

Measured with `tests/physics/direct_loop.h`. Damping ratios are matrix-pencil fits of the speed after a 1% step.
"Twin" and "recovery" are the worst of 40 units in the mission's fault. Lead-lags have T2 = T4 = 0.02 s, and T8 = 5 T9.

| Ks1 | Tw | T1, T3 | T9 | Station against grid | Unit against station | One line | Twin | Recovery |
|---|---|---|---|---|---|---|---|---|
| off | | | | 0.035 | 0.095 | -0.006 | 0.004% | 1.85% |
| 10 (T2 = 0.03) | 3 | 0.15 | 0.1 | | | | 0.056% | 2.73% |
| 2 | 3 | 0.18 | 0.1 | 0.075 | 0.142 | 0.028 | 0.016% | 1.64% |
| 4 | 3 | 0.12 | 0.1 | 0.099 | 0.159 | 0.053 | 0.023% | 1.48% |
| 7 | 3 | 0.25 | 0.1 | 0.162 | 0.272 | 0.093 | 0.061% | 4.14% |
| 6 | 2 | 0.14 | 0.1 | 0.137 | 0.204 | 0.083 | 0.035% | 2.08% |
| 6 | 2 | 0.14 | 0.2 | 0.142 | 0.203 | 0.090 | 0.024% | 2.06% |
| **6** | **2** | **0.14** | **0.3** | 0.139 | 0.201 | 0.089 | 0.019% | 2.06% |
| 6 | 2 | 0.14 | 0.4 | 0.139 | 0.201 | 0.088 | 0.016% | 2.05% |

The first guess (Ks1 = 10) missed the twin target, because speed noise passes the ramp-tracking filter. Assuming a more
precise speed sensor would have hidden that, so speed keeps the full `noise_rms_pu`. A slower filter nearly halves the
deviation at no cost in damping.

At 60 Hz with 5% droop, that tuning missed the doubling of the inter-unit damping. From `peerex commission`:

| Change | 50 Hz: local, inter-unit (needs 0.188) | 60 Hz with droop: inter-unit (needs 0.203) |
|---|---|---|
| None | 0.138, 0.203 | 0.201 |
| Ks1 = 6.5 | 0.146, 0.212 | 0.209 |
| T1 = 0.16 | 0.142, 0.210 | 0.206 |
| T1 = 0.18 | 0.145, 0.216 | 0.211 |

T1 = 0.17 was chosen first, because it leaves the gain for slow noise alone. That was wrong: it damps the slower swing on one
line less, and two campaign runs with a line trip, a grid fault and low excitation then outlasted their 5 s.

| T1, Ks1 | Error from 5.4 s in those two runs | Mission's recovery | Mission's twin deviation, first 4 s |
|---|---|---|---|
| 0.14, 6 | 1.08%, 0.94% | 2.36% | 0.016% |
| 0.17, 6 | 1.15%, 1.17% | 2.50% | 0.017% |
| 0.14, 6.5 | 0.90%, 0.87% | 2.47% | 0.018% |
| **0.14, 7** | 0.75%, 0.86% | 2.57% | 0.019% |

Ks1 = 7 gives an inter-unit damping of 0.217 at 60 Hz with droop.

## Large swings

One of 143,000 campaign runs later outlasted its 5 s again, with no equipment fault: one line, a setpoint of 0.9 pu and a
116 ms fault. The two runs above had not been the worst case. The table has the largest error from 5 s after a 120 ms fault of
0.05 pu, over five fault times, and one unit's recovery from the mission's fault. T9 is 0.6 (`twin-deviation.md`).

| Ks1 | T1, T3 | Output limits | Swing | Recovery |
|---|---|---|---|---|
| 7 | 0.14 | ±0.05 | 1.91% | 2.20% |
| 7 | 0.14 | +0.1, −0.075 | 1.05% | 2.52% |
| 7 | 0.14 | ±0.1 | 0.97% | 2.70% |
| 7 | 0.125 | ±0.1 | 0.96% | 2.23% |
| **7.5** | **0.125** | **±0.1** | 0.77% | 2.41% |

The output limits mattered most, and they do not affect noise. Ks1 = 10 would also do, but the distance from the twin grows with
the gain. The inter-unit damping at 60 Hz with droop is now 0.213. Narrowing the campaign's events was not considered a fix.

## Costs

- The stabiliser is still the main source of deviation. Over 60 s and 40 units, with the grid's fluctuation, the largest
  twin deviation is 0.025% (0.004% without it), and the largest voltage error 0.040% (0.034%).
- It responds to changes of turbine power. Reloading at 0.125 pu/s after a load rejection moved the voltage by 5.7%, so
  the turbine model reloads at 0.01 pu/s. A unit that ramps its load quickly needs a shorter T9.
- Initialising the speed washouts from one noisy sample gave 0.054% of twin deviation after a cold start. Initialising
  them at rated speed gives 0.015%.
