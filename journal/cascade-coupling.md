# Coupling stations through the grid

## Problem

The network equations join all machines at every instant, but a round trip between hosts takes about 3 ms and a station
can simulate 1 ms in less than 1 ms. The stations must work with old data about each other, deterministically.

## What is exchanged

**Sources, not currents.** Exchanging each station's line current was rejected without being built. A current jumps with
the bus voltage, so the exchange would iterate an algebraic loop once per interval. The sum of the machines' internal
voltages is a state, and is continuous. Each station replays the other stations' faults and line trips from the scenario,
and solves the network exactly in every step. The price is that a grid event cannot wait for an acknowledgement.

**Held, not extrapolated.** The first version also sent each source's rate of change, and extrapolated over the one to
two intervals of its age. I expected a far smaller error. Five stations of two units ran for 6 s, and `peerex compare`
gave the largest voltage difference from an extrapolated exchange in every cycle, in % of rated:

| Disturbance | Method | 5 ms | 10 ms | 20 ms | 50 ms |
|---|---|---|---|---|---|
| Fault at every station | extrapolated | 0.068 | 0.141 | 0.246 | 0.366 |
| | held | 0.055 | 0.105 | 0.170 | 0.197 |
| Fault at one station | extrapolated | 0.018 | 0.037 | 0.059 | 0.094 |
| | held | 0.017 | 0.033 | 0.053 | 0.070 |
| Setpoint steps of 2% | extrapolated | 0.003 | 0.005 | 0.012 | 0.032 |
| | held | 0.003 | 0.007 | 0.014 | 0.032 |

The guess was wrong. The worst error comes within two intervals of the fault's clearing, when the rate reverses and the
extrapolation runs on in the old direction. Extrapolation is better in the smooth swing that follows. One unit's active
power, peak to peak in pu, in windows of 1.2 s:

| Window starts after clearing | Every cycle | 20 ms, extrapolated | 20 ms, held | 50 ms, held |
|---|---|---|---|---|
| 0 s | 0.6488 | 0.6498 | 0.6477 | 0.6446 |
| 4 s | 0.0116 | 0.0117 | 0.0098 | 0.0076 |

Holding raises the decay rate from 1.01 to 1.05 per second. It was chosen because the promises concern voltage and it is
less code. The extrapolation is in the commit "Run cascades of several stations", for anyone who studies damping.

The reference was checked too: three equal stations with an exchange in every cycle stay within 0.01% of one station,
which has no exchange at all.

## The initial state

Each station solves the whole cascade's load flow, by the secant method on the common bus's voltage. That took 0.25 s for
five stations and 0.51 s for ten, and a run does it three times. Starting each station's root search at the previous
solution, instead of at 2 pu, gave 0.06 s and 0.10 s.
