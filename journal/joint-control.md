# Joint voltage control

## Problem

A grid operator sends a station one bus voltage or reactive power. The plant had only setpoints for single units, and no flow between units. The usual answer is a
station controller with an integrator, which is a primary: its state must survive its loss, and two of them fight.

## Where the state is

| Option | Result |
|---|---|
| A station register with its own quorum and store | A second copy of the bindings, versions, stores and models. Not built |
| An integrator in each gateway | Two integrators need agreement, and a gateway that boots must catch up first. Not built |
| Units exchange their loadings directly | New flows between 160 controllers, which change the delay bounds of a plant that does not use them. All 16 topics are taken. Not built |
| **The target is each unit's setpoint; the gateways send a stateless order** | The only integrator is each regulator's voltage reference, which is already replicated and transferred at a rejoin. The statuses already carry the measurements |

A station request is not atomic. Units with different targets would fight up to their limits, so the order names the newest target of any unit, and all follow that.
An order becomes a reactive-power setpoint before the regulator's step, so the step, the limiters' anti-windup and the plug-ins are unchanged.

## The control law

Three units of the reference plant, whose source fluctuates by 1.5%, and a step of the bus target by 1%. One run each; runs are deterministic.

| | Droop alone, no orders | Bus error through the gateways (7606cdb2) | **Bus error in each unit** |
|---|---|---|---|
| Within 0.2% after | Never | 1.24 s | 1.26 s |
| Largest error afterwards | 1.14% | 0.120% | 0.117% |
| The same with four times the gain | 0.37% | 0.043% | 0.033% |
| Distance from the twin: step; grid fault; four times the gain | 0.015; 0.015; 0.018% | 0.016; 0.018; 0.034% | 0.013; 0.015; 0.017% |
| Four times the gain on a weak grid, where all three fail: peak; distance from the twin | 1.0074 pu; 0.034% | 1.0129 pu; 0.111% | 1.0112 pu; 0.024% |
| Range of the loadings if all sensors of one unit read 0.3% high | 0.041 pu | 0.001 pu | 0.042 pu |

I expected the delay of about 50 ms to rule out the central loop. It does not: at the default gain the two are equal, and the central one shares better between units whose voltage
transformers differ. The local loop stays for its margin at a higher gain, and because a stale order leaves it a closed loop, where the central one integrates the last error for up to 500 cycles.
I measured this after the local one had been verified, which also counted. Both advantages could be had if an order carried each unit's offset from the median estimate of the bus. That is not built.

With 40 units: within 0.2% after 1.62 s, then within 0.114%, loadings within 0.002 pu, and 0.019% from the twin.

## Which units count

The order is the median loading of the units without a limit, so it jumps when a unit's flag changes. The twin has no noise, and its flags change at other times.
The largest distances from the twin in 100 campaign runs within the premise, on three units of which one has a low field-current limit:

| A unit counts as limited | Reactive power: the three largest | Bus voltage |
|---|---|---|
| If it was since its last status | 0.154, 0.123, 0.114% | 0.058, 0.053, 0.042% |
| For 1,000 cycles after any touch | 0.112, 0.101, 0.096% | 0.090, 0.050, 0.040% |
| **After 250 cycles at the limit, and for up to 500 more** | 0.113, 0.102, 0.069% | 0.106, 0.067, 0.049% |

The first diverged while a limiter acted on and off. The second did after a grid fault touched a limiter in only one of the two. The three largest that remain follow grid faults, presumably because an order
from the fault's samples lasts up to a period longer in one of them. That grows with the ramp, so joint control has a ramp limit of its own. These runs are within the promise of 0.2%, and miss the target of 0.05%.

## What the campaigns found

- With every unit limited, the median pulled the unit with the widest limit away from it. It then counted as free and returned: a limit cycle, which the stability test found in 7 of 1,400 runs.
  The order is now the loading that is furthest towards the target.
- A unit whose controllers all restarted while a limiter acted counted as limited for 15 s, and passed while 5% below its twin (2 of 2,000 runs). The checker's band for one small free unit had also grown to over 2%, so the verdict is now open beyond 0.5%.
- By hand: the loss of both gateways passed with the bus 0.6% off, because faults beyond the premise excused the error instead of making it `outside`. Any new target also excused any error, so steady traffic excused everything.
- Generated operators' steps added up in the one target, and drove it to a limit. They now repeat it.

## Leaving

`off` could write each unit's present voltage as its setpoint. The value would then differ from the request's, which the bindings and the checker compare. The mode `hold` avoids that, and takes the last of the eight
codes in the peer state. Its price was that it stored no voltage; see `bugs/held-voltage-changes-at-restart.md`.

## Every single failure

`scenarios/contingency.toml`, with a bus target of 1.0 pu from 20 ms and no operators' traffic, had each failure at rest, in the grid fault and in the dump. With 4 units, all 714 cases passed.
With 40, so did a shard of 120 of the 6,330; the rest was not run.
