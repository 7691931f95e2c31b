# Exciters with a finite gain in a state of fixed size

## Problem

No hydro unit of Nordic 44 or ACTIVSg2000 imported its exciter or stabiliser. Their models differ from ESST4B in three ways: they have
no integrator, SEXS is not fed from the terminals, and they need states for which the peers' message has no room. The reference
mission had to keep its digest, its frame sizes and its speed.

## The bias

With K = 31, an exciter needs an error of 5% to hold a loaded machine. PSS/E hides that in its initial reference. The first three
options were rejected on paper; the figures are ΔEfd / K.

| Option | Result |
|---|---|
| No bias: the setpoint is the reference | Every imported unit starts 1% to 8% low and breaches `voltage`. It remains available as `bias_pu = 0` |
| A state component, taken from the field current at the start | A restart of all four controllers in a fault, at 3 pu of field current, leaves 5% for ever |
| A slow integrator | Hides the error that the engineer needs to see. With 60 s it is 0.4% from the PSS/E line trip, where the tolerance is 0.05% |
| **A constant from the plant file's operating point** | Nothing to replicate or lose. Unequal units with droop and ratings start within 2e-5 pu of their setpoints |

The nodes cannot link the physics, so `control/dispatch.cpp` has a small load flow of its own. It is closed-form for each unit, because
a droop-compensated voltage is a constant voltage behind a reactance. It ignores `parameter_spread`, as a controller's settings would;
the real load flow includes the finite gain, so the start is still flat.

## Limiters and modes

They bound or replace the error, and assume that it is 0 in equilibrium. With a finite gain, field-current control would have
missed by 10% of a change at K = 31, and a transfer would have stepped the field voltage back to the bias.

The first design was external reset through a lagged copy of the exciter's input. It needed a state component, a clamp against windup,
and a lower bound on its lag. The measured field current does the same without any of them: the offset (steady output − bias) / K is
subtracted before the limiters and added after them. In voltage control it cancels, so the PSS/E law is exact. Otherwise it makes the field
winding an integrator. At K = 30 each mode and the two tested limiters settle within 1e-4 pu, and transfers move the voltage by less than 1e-5 pu.

## The state

| Option | Cost |
|---|---|
| Three more components | 1.2% of a rack's link, and another digest |
| A message whose size depends on the unit | The delay analysis, shapers and policers all assume one size for a topic |
| Only the unused stages of the ramp-tracking filter | Refuses any exciter beside M = 2, N = 4, a common setting |
| **Every component that the stabiliser leaves free** | The exciter's components are saved around the stabiliser's step, because a bypassed stage writes its state and the digest includes that |

ESST4B stays inline behind null checks. The other laws are behind one virtual interface, which the plug-ins share.

## Details

- The gain comes before the lead-lags, so their states have the command's scale and the rejoin tolerance means the same as for ESST4B.
- ESST1A's rate feedback is solved within the cycle. With TA = 0, KA = 200 and KF / TF = 0.03, one cycle of delay would give a loop gain of up to 6.
- IEEEST's filters are pairs of trapezoidal integrators. A difference equation's poles lie within 1e-3 of 1, which single precision does not resolve well.
- With an independent supply, inversion does not decay with the voltage and would chatter around zero field current. The command is scaled by that current.
- The PSS/E case "IEEEST with filter" is weak evidence: its gain is so low that it differs little from SEXS alone. The frequency responses cover the filter.

## Other tunings in campaigns

| Tuning on the reference machine | Failed of 2,000 | Cause |
|---|---|---|
| Nordic 44's SCRX (K = 61) and STAB2A | 1 | `out_of_band` by 2.2%, and 0.000% from the twin: the tuning itself |
| IEEEST on speed, KS = 10, lead 0.3 s over 0.05 s | 4 | `slow_rejoin`. In both shrunk runs, the joiner or a peer is cut off from some sensors, and the stabiliser amplifies the difference of their noise |

Neither allowance was widened.

## Speed

A reference regulator's step has about 40 more instructions (callgrind; 0.1% of a run). User time of the mission on one core of a busy machine, alternating:
14.04, 14.42 and 14.57 s before; 14.33, 14.33 and 14.80 s after.
