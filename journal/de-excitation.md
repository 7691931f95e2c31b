# De-excitation with a bridge out

Within the premise, campaigns left the voltage up to 0.091% from the twin; the target is 0.05%. Of 1,969 such runs of seed
7002, seven were above 0.04%. Each was run again without noise, without its bridge faults and without its sensor faults. Six
were de-excitations, whose deviation fell below 0.005% without the bridge faults and did not otherwise change. The seventh,
0.045%, was noise on the under-excitation limiter.

De-excitation fired at `vrmin` with no feedback. With a bridge out, each of the others has a larger commutation drop, so the
field voltage differs at the same angle, and the field integrates the difference. Earlier this was taken for physics. That is
true only at the limit angle.

The regulator now holds the measured field voltage at 98% of what `vrmin` gives with every bridge. The 2% margin covers the
loss of one of two bridges.

| | Before | After |
|---|---|---|
| Run 2684 of seed 1008, the worst of 104,000 | 0.091% | 0.012% |
| Worst of 1,969 runs of seed 7002 | 0.057% | 0.039% |

The second row's schedules are not all the same, because the generator gained steps of 10% in between.

The cost is 2% of the inverting voltage. Field forcing at `vrmax` keeps no such margin, because the ceiling matters more there.
