# The distance from the twin within the premise

## Problem

The target is 0.05% at all times. The worst runs of about 200 earlier campaigns were repeated: 109 still exceeded it, by up to
0.090%, and 99 of those had a tightened under-excitation or stator-current limit. 27 were then repeated without noise,
without sensor faults and without bridge faults. With neither noise nor node faults each gave 0.000%.

| Seed/run | Before | No noise | No sensor faults | No bridge faults | Cause | After all changes |
|---|---|---|---|---|---|---|
| 1569/5420¹ | 0.090% | 0.002% | 0.091% | 0.090% | 1 | 0.035% |
| 2030/6300¹ | 0.089% | 0.006% | 0.089% | 0.089% | 1 | 0.037% |
| 1441/10012¹ | 0.086% | 0.007% | 0.086% | 0.086% | 1 | 0.035% |
| 2137/5330¹ | 0.082% | 0.007% | 0.051% | 0.077% | 2, 3 | 0.009% |
| 2116/2486¹ | 0.074% | 0.087% | 0.072% | 0.040% | 4 | 0.012% |
| 2110/3016 | 0.070% | 0.006% | 0.069% | 0.005% | 5 | 0.011% |
| 3001/148792 | 0.060% | 0.002% | 0.062% | 0.058% | 1, 2 | 0.005% |
| 2003/3132 | 0.051% | 0.011% | 0.033% | 0.043% | 1, 3 | 0.010% |
| 2002/2658 | 0.050% | 0.000% | 0.007% | 0.050% | 3 | 0.008% |
| 1400/5074 | 0.055% | | | | 6 | **0.057%** |

¹ With `--set plant.unit_count=1`.

## 1. Speed noise through the stabiliser

The ramp-tracking filter passes the speed's slow noise to the voltage error. A reactive-current limiter rejects that
noise less than the voltage loop does: on one line its relative gain was about 0.2 / 0.54.

"Noise" is the RMS deviation over 40 s: in voltage control, and on one line at a setpoint of 0.9 pu with an
under-excitation limit of 0. "Reload" is the voltage error while a unit loads at 0.01 pu/s. "Swing" is the error from 5.4 s in
`swing_on_one_line_at_low_voltage.toml`, which must stay below 1%. T8 is M times T9.

| M, T9, other change | `reactive_current_gain` | Noise | With the limiter | Reload | Swing |
|---|---|---|---|---|---|
| 5, 0.3 (before) | 0.2 | 0.0090% | 0.0179% | 0.09% | 0.75% |
| Stabiliser off | 0.2 | 0.0012% | | 0.04% | Unstable |
| 5, 0.3 | 0.4 | 0.0090% | 0.0143% | 0.09% | 0.75% |
| 5, 0.3, Tw = 1 | 0.2 | 0.0076% | 0.0159% | 0.06% | 1.31% |
| 5, 0.6 | 0.2 | 0.0054% | 0.0109% | 0.59% | 0.79% |
| **5, 0.6** | **0.4** | 0.0054% | 0.0079% | 0.59% | 0.79% |
| 5, 0.8 | 0.2 | 0.0037% | 0.0077% | 0.88% | 0.79% |
| 3, 1 | 0.2 | 0.0045% | 0.0085% | 0.43% | 0.79% |

The cost of T9 is the reload error; the damping ratios rise by 0.002 to 0.003. The cost of the gain is a slower decay of
a swing on one line with the limiter: 0.26 of the amplitude remains after 3 s, not 0.22.

M = 3 is better and was chosen first. The PSS/E comparison then missed by 0.6%, because it sets T8 and T9 and relies on
the default of M. Users' files can do the same, so M stays 5.

## 2. One sample as the initial state

After a cold start the stabiliser's washout and the stator-current limiter's filter kept one sample's power noise for
2 s. A controller now averages the samples of the cycles in which it listens, and discards them at a change of 0.0012 pu.
That alone took 2137/5330 from 0.055% to below 0.027%.

## 3. A bad sensor biased the median

With one of six values far off, the median is the mean of the third and fourth of five good ones. That is a constant
offset of a quarter of one sensor's noise, or 0.012%, although the sensor has the alarm `sensor_rejected`. A value is now
omitted if its gap to the next is over 70% of the range. The rule has no memory, so peers with equal samples still agree.

## 4. A mode transfer kept the voltage of a grid fault

In field-current mode the voltage reference tracked the voltage directly. A return to voltage mode during a fault
therefore began at 0.65 pu, inverted the bridges, and would have needed 35 s to return. The twin did the same, so no
promise showed it; only the amplified effect of a holding bridge did. On the grid the tracking is now limited to 0.1 pu/s.

## 5. The end of a soft start

Any new setpoint in the last part of a soft start reset the integrator. If noise let the twin finish its soft start just
before that setpoint and the plant just after it, only the plant lost its integrator. A later campaign found 0.103% in
5002/39442. The reset is now a leak of 50 ms, and that run gives 0.020%. A soft start overshoots by 0.028%, not 0.003%.

## 6. What remains: the end of field flashing

In 1400/5074 a unit is flashed, and switched off again at 0.22 pu. Noise decides the cycle in which the measured voltage
reaches `flashing_end_pu` and the ramp begins. One cycle of that ramp is 0.0001 pu, and the measured difference is 0.00012 pu.
That is 0.012% during the soft start, but 0.057% once the reference is the decaying voltage itself. Without noise the run
gives 0.009%. At 0.2 pu the target is a fifth of one sensor's noise.

Noise has no useful bound, so neither has cause 1: the target is now about 6 times its RMS value with the limiter, not 3.

## 7. The end of a ramp

With the breaker open, a setpoint that moved away during a transfer left a remainder, which was a step at the ramp's end. Noise
shifted that instant by 5 ms (0.00005 pu at 0.01 pu/s), and the voltage was 0.25% and 0.28% from the twin's in two runs. Two earlier
fixes had made the instant continuous in the noise, and each left a rarer failure. Now nothing happens at that instant.

| Option | Result |
|---|---|
| Let the rate rise gradually after a transfer | One more constant, and the gain from noise to voltage is still the ratio of the rates. Not built |
| Reference = setpoint + an offset that decays | A setpoint that moves towards the reference pushes it away, out of the envelope. Not built |
| **Transfer: keep the reference within the ramp's remaining distance of the setpoint** | 0.004% and 0.012% in the two runs. A further setpoint moves the reference at once, by its own change |
| The same for a soft start | Operator traffic pulled the voltage up at 0.35 pu/s from 0.83 pu, where 0.1 is configured |
| **Soft start: an upper limit that rises to the highest valid setpoint** | Never above the configured ramp, and independent of the setpoints |

The first version of the limit took the minimum of its remaining distance and the reference's in every cycle. Both are rounded to
single precision, and a minimum keeps only the errors of one sign: the plant gained 0.03% on the twin in 8 s. The distance is now
taken once, and the transfer's has a margin of 0.00001 pu.

A soft start's state now outlasts the synchronisation by up to 2.4 s, so field flashing also requires an open breaker. Before, a close grid
fault in the first 1.4 s would have been answered with the no-load command.

## 8. What a cold start leaves

After that, 4 of 101,000 runs within the premise exceeded 0.05%, by up to 0.057%. All were cold starts.

| Seed/run | Cause | Change |
|---|---|---|
| 31002/45772 | A small grid step moved the active power by 0.001 pu, within the average's tolerance, so the unit started from the power before it and the twin from that after | All averages restart when any quantity steps, and the reactive power is one of them. In 40 seeds: median 0.034% to 0.015%, worst 0.045% to 0.033%. A similar run: 0.038% to 0.009%, and 0.050% to 0.027% |
| 31001/5190 | A neighbour's load rejection before the start. Noise in the imbalance moves T9 by 3%, while the stabiliser's power is wrong by 0.04 pu. 0.076% in the worst of 40 seeds | None. With a fixed T9 it is 0.015% to 0.033%. The sensitivity of a hyperbola does not depend on its scale |
| 31004/13408 | A line trip before the start shortens T9, and the under-excitation limiter then passes more speed noise (cause 1) | None. The long T9 gives 0.018%, but leaves the voltage unsettled |
| 31003/4736 | Cause 6 | None |

A start in a transient needs a short T9 to hold the voltage within 1%, and a short T9 passes noise. The 1% is the promise, so it has precedence.
