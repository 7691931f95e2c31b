# Eight bridges on one field

## Problem

One degree of firing angle raises a bridge's current to 1.9 times the mean, and ±10% of impedance gives a sharing ratio of
0.89 in the worst unit. Thyristors conduct one way, so the bridge with the highest voltage takes the current: one holding
bridge, which is within the premise, would keep the other seven from lowering the field voltage.

## Design

Each bridge integrates its difference from the mean current into a trim, which brings the ratio to 0.998. A bridge that would
carry far more than its share has its pulses blocked. Largest twin deviation without noise, through a fault, a -5% step and
a load rejection:

| Case | Deviation |
|---|---|
| One bridge holds; trim limit 0.01 | 0.103% |
| One bridge holds; trim limit 1.5 times what the impedance spread needs | 0.031% |
| One bridge out | 0.014% |

The first limit was a wrong guess. While a holding bridge still conducts, the other seven all see the same difference, and
their trims cancel the regulator's command until they saturate: a backlash of limit / `kpr`.

Trimming towards the median current would ignore the holding bridge, but the trims would no longer sum to zero, and a steady
start would not be in exact equilibrium. It was not built.

The trims shrink to zero at the firing-angle limits, because there they could only lower the ceiling. The cost is the
untrimmed ratio during field forcing: below 0.9 for 115 ms in the mission's fault.
