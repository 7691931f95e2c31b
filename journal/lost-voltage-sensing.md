# Lost voltage sensing

[One observer](one-voltage-observer.md) has since replaced these rules.

## Problem

The median of six sensors outvotes two. With all voltage inputs at 0 the regulator forced the field to 1.29 pu of terminal
voltage with no alarm. With three at a gain of 0.667 it regulated the mean of the two groups, reached 1.25 pu, and
blamed all six, because each was far from that mean.

## Options

These were rejected on paper, not measured:

| Option | Why not |
|---|---|
| Follow the higher group | A gain above 1 then de-excites the machine. It does nothing when all sensors fail |
| Low voltage without overcurrent, as a relay does | Samples have no stator current, only powers, which the same fault scales. It misses drifts |
| Field and stator current alone (machine equations) | Wrong while damper currents flow, which is just when a short circuit must not be mistaken |
| Field voltage over command alone (bridge equation) | Exact in any transient, but wrong by 10% when one of eight bridges holds during forcing. That is within the premise |
| A dynamic observer of the dampers | Two states for each sensor, in every step, and a restarted controller would not have them |

Chosen: the bridge equation proposes a voltage, and the machine equations must confirm that it explains the field current
three times better than the reading does. The two have different failure modes. A normal step evaluates only the first,
which is one division. A ratio, unlike a threshold, tolerates errors in the machine data in proportion to the fault.

Both can be wrong together for a moment: a bridge holds, and the decaying damper current passes through the matching value.
So the delay is inverse-time, 0.01 pu·s. A large error, which forces the field hardest, is caught first, and a small one
must outlast a damper transient. Two agreeing sensors are a third piece of evidence, and shorten the delay to 10 ms.

The verdicts on single sensors are not replicated, because a peer state has no room. A restarted controller reaches the same ones in
the same 10 ms or more, and its shadow computation keeps it from driving until then. At first that also applied to the loss of all sensors.
A campaign then found a controller that was paused during a loss, kept that verdict after its end, and took 25 cycles to rejoin. A joiner
now adopts it from its peers' sensor count, which is 0 during a loss.

## Results

Two units, 6 s, the fault at 0.5 s; lowest and highest terminal voltage.

| Fault | All six | Alarm after | Three of six |
|---|---|---|---|
| Gain 0 | 1.000 to 1.007 | 11 ms | 0.998 to 1.006 |
| Gain 0.667 | 1.000 to 1.007 | 31 ms | 0.999 to 1.004 |
| Gain 0.9 | 0.999 to 1.021 | 101 ms | 1.000 to 1.002 |
| Gain 0.985 | 1.000 to 1.023 | Never | 1.000 to 1.001 |
| Gain 1.5 | 0.995 to 1.007 | 22 ms | 0.994 to 1.002 |
| Drift to 0.8 in 5 s | 1.000 to 1.033 | 0.87 s | 1.000 to 1.002 |
| Drift to 1.2 in 5 s | 0.968 to 1.000 | 0.90 s | 0.998 to 1.001 |
| Frozen | 1.000 to 1.007 | 32 ms | 1.000 |

## What was wrong at first

- The bridge equation was not used below a command of 0.05. An upward drift keeps the command near 0 for seconds, and the voltage
  fell to 0.89 pu. The limit is now 0.01.
- Nothing was judged during field flashing. A reading that is too low never reaches `flashing_end_pu`, so the machine stayed
  at 0.206 pu without an alarm. There the field current now gives the estimate.
- One healthy sensor against five at 0.985 was ignored. It now counts, with the inverse-time delay.
- In 245 runs with healthy sensors (short circuits of up to 2 s, repeated ones, load rejections; two bridges, a round rotor, no
  noise, ten times the noise, a 2 ms cycle; bridges holding or crashed), 9 raised the alarm. In each, all bridges were cut off, so the command
  said nothing about the field voltage. The estimate now needs a witness of a command.
- Holding the field current is not enough: that of a loaded machine is an overvoltage once the breaker opens. With the
  no-load limit, a load rejection without sensing peaks at 1.038 pu.
