# A valid setpoint that breached the neighbour's promise

## Problem

A step from 1.0 to 1.1 pu on one of two units raised the common bus so fast that the other unit was 1.09% from its own
setpoint. Nothing excuses that, and the twin did the same. The campaign generator avoided steps above 3.5%.

The PI gains are fixed, and the neighbour's error is proportional to the bus voltage's rate. So the unit that steps must be
slower, yet finish a step of 20% within the 5 s that the promise excuses.

## Options

All units but one step. Each cell has the largest error of that one, with three sensors and two
bridges a unit, 7 s. The last column is when the others are within 1% after the step from 0.9 to 1.1.

| Immediate part, rate | 2 units, +10% | 12 units, +5% | 12 units, +10% | 12 units, +20% | Within 1% |
|---|---|---|---|---|---|
| Plain step | 1.09% | 1.04% | 1.98% | 3.47% | 1.8 s |
| 0, 0.06 pu/s | 0.54% | 0.87% | 0.94% | 0.98% | 3.2 s |
| 0.02, 0.06 | 0.62% | 0.96% | 1.10% | 1.14% | 2.9 s |
| 0.03, 0.05 | 0.63% | 1.00% | 1.12% | 1.15% | 3.2 s |
| 0.02, 0.05 | 0.54% | 0.92% | 0.96% | 1.00% | 3.4 s |
| **0.02, 0.04** | 0.47% | 0.83% | 0.83% | 0.86% | 4.3 s |

With 40 units the worst case is 0.91%, against 4.02% with plain steps. An immediate part of 0.02 leaves ordinary setpoints, the
mission and the ANDES steps on load unchanged.

Ramping only the changes above a threshold was rejected: it is a latch, and peers that see two quick requests as one would
decide differently from the twin. The limiter instead moves a base at the rate, and clamps the setpoint to a band around it.
That is continuous, covers a series of steps, and needs no new state component.

A campaign then found the same effect from field-current ramps of 0.2 pu/s on eight units, at 1.00%. That rate is now 0.1.

## Costs

A step of 10% takes 1.8 s to come within 1%, and not 0.5 to 0.9 s.

A restart of all four controllers loses the base. At first the rest of the step was then applied at once, which took the
voltage 1.7% from the twin in a step of 5%. The base now restarts from the measured voltage, as far as the setpoint's age, which
its version gives, leaves room for an unfinished ramp. So a restart in a shallow dip soon after a setpoint recovers at the ramp's rate.
