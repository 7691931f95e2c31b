# A grid with a recorded voltage and frequency

## Problem

The source had a fixed frequency, and its voltage could vary only by events. A day at one row a second would be 86,400
events, and the frequency could not vary at all.

## The frame

| Option | Result |
|---|---|
| Phasors at the rated frequency, and a source that rotates | Every rotor angle wraps many times, so pole slips cannot be found from it. The stations of a cascade hold each other's phasors for 20 to 40 ms, which is 1.4 to 2.9 degrees at 0.2 Hz |
| Phasors that rotate with the source (chosen) | The angle's rate subtracts the grid's speed. Only the waveforms need the source's phase |

The network gives power, which the swing equation had used as torque. At 49.8 Hz a turbine of constant power would have
delivered 0.4% more than it produced, a twentieth of the droop's effect. The electrical torque is now the power over the
grid's speed. At the rated frequency that is a multiplication by 1, so the mission's digest stayed.

## Repeating a run

| Option | Cost |
|---|---|
| A copy of the file in the run directory | A checksum in the manifest, and a copy in each of: cascade stations, recomputation, `up`, shrunk failures and `show` |
| The rows in the scenario's text (chosen) | All of those already pass that text around, and hosts compare it |

A day would add 2 MB to each copy, so the text has only the rows for twice the duration plus 60 s. It states where it ends,
and a longer run is refused instead of holding the last row.

CPU time of four units in one process, on a busy AMD EPYC, three runs each:

| Profile | A run of 1 s | Each further plant second | `replay.toml` of 21 s |
|---|---|---|---|
| 31 rows | 0.19, 0.21, 0.18 s | 77, 94, 82 ms | 0.8 kB |
| A day, 86,401 rows | 0.26, 0.24, 0.27 s | 68, 86, 71 ms | 2.4 kB |
| A day, 864,001 rows | 0.74, 0.50, 0.65 s | 73, 100, 76 ms | 22 kB |

A running plant keeps every row, and its checker parses them again at each check, at most every 10 s. We left that.

## What a profile excuses

`grid_voltage` adds each change to the allowance. For a measured profile that sums the noise: 0.05% at 50 rows a second
would excuse 4% for ever. The allowance is therefore the span of the recent values, whose ends relax with the same 1.5 s.
A step and a ramp get the same as from an event, and noise gets its amplitude.

A change of the frequency needs an excuse too, because the rotor lags it and the stabiliser acts. The damping rule allows
a speed of a tenth of the allowance, so the span counts ten times. The factors that the reference unit with its governor needs:

| Fall | Largest voltage error | Factor for the voltage | For the speed | Verdict |
|---|---|---|---|---|
| 0.1 Hz in 1 ms | 2.0% | 6.4 | 5.0 | pass |
| 0.2 Hz in 1 ms | 4.0% | 9.4 | 7.5 | pass |
| 0.2 Hz in 2 s | 1.3% | 1.5 | 0 | pass |
| 0.5 Hz in 5 s | 1.4% | 8.9 | 0 | pass |
| 0.5 Hz in 2 s | 3.3% | 24 | 0 | fail |
| 1 Hz in 5 s | 2.8% | 37 | 0 | fail |

In the last two the voltage is still 1.6% and 2.2% off seconds after the frequency has stopped. We did not
widen the rule for that: an engineer wants to know it. A unit without a stabiliser on one line still fails under a noisy
profile, and so does a frequency that swings by 0.02 Hz at the rotor's own 1 Hz.

## The stabiliser's start

Its filters settled on rated speed, so a start at 49.5 Hz moved the voltage by 4.4%. Settling on the measured speed fixed
that, but 1 of 200 campaign runs then failed: a cold start within a grid fault was 0.22% from its twin. A first start now
assumes the initial frequency, as it assumes the dispatch, and that run is 0.017% from its twin; 1,000 runs pass. Closing
the breaker at 49.7 Hz also breached the band, because the blocked stabiliser had been held at rated speed. It now keeps
the last speed on the grid.

## The bus voltage

A new field would have changed every row, the format and the digest. With the breaker closed, the row's V, P and Q and the
transformer's reactance give the bus voltage within 1e-6, in old histories too. Only a unit with an open breaker writes a second
stream. Taking the value from another unit would fail when all breakers are open.
