# A peer state that fits a link twice

## Problem

Each cycle, a rack's link carries for each unit six samples of 102 bytes, a witness of 114 and three peer states of 354: 57.2%
of its rate with 40 units. So [duplicates overloaded it](duplicate-overload.md). The state's 27 doubles were the largest part.

Peers with equal samples must give identical commands, so a controller has to continue from the state that it published.
Rounding therefore happens in every cycle, inside every filter, ramp and integrator.

## Number formats

A script applied each update for 200,000 cycles, with and without rounding. The table gives the largest difference; "stalls"
means that the value never moved. All rows but the first use the slowest settings that plant files accept, at 500 µs.
Fixed point had the range ±4, or ±32 for the field reference and ±131,072 for the heat.

| Update | True change | Float, nearest | 32-bit fixed point | 48-bit float | Float, random dither | Float, golden-ratio dither |
|---|---|---|---|---|---|---|
| 2 s filter at 1 ms, 0.8 to 0.801 | 0.001 | 6.0e-5 | 1.9e-6 | 7.3e-9 | 1.6e-6 | 3.4e-7 |
| 100 s filter, 0.8 to 0.805 | 0.0032 | stalls | 6.2e-6 | 1.0e-10 | 1.2e-5 | 3.1e-7 |
| Voltage ramp from 1 | 0.1 | 4.6e-3 | 1.6e-4 | 7.6e-7 | 1.8e-5 | 3.8e-7 |
| Field ramp from 20 | 0.1 | stalls | 1.3e-3 | 2.3e-5 | 1.0e-3 | 5.2e-6 |
| Reactive-power loop, error 0.001 | 0.0001 | stalls | stalls | 1.0e-6 | 6.4e-6 | 2.6e-7 |
| Heat from 50,000 s, 1% overload | 2 | stalls | stalls | 2.7e-3 | 0.12 | 6.7e-3 |

`kir` and `ramp_pu_s` have no positive lower limit, so rounding to nearest stalls for some accepted value at any width. The
stabiliser's gains multiply, so no fixed range holds its later stages either.

## Layouts

The loads are calculated; only the chosen layout was built.

| Layout | Message, bytes | Load with 40 units | With 50 |
|---|---|---|---|
| Doubles | 280 | 57.2% | 71.5% |
| Without padding, and with the command as a float | 264 | 55.7% | 69.6% |
| Also 48-bit floats | 210 | 50.5% | 63.1% |
| Floats, but doubles for the integrator, references, heats and washouts | 192 | 48.8% | 61.0% |
| **Floats** | 156 | 45.3% | 56.6% |
| Without the 6 stabiliser stages that the reference settings bypass | 132 | 43.0% | 53.8% |
| Also a 24-byte frame header, and unpadded samples and witnesses | 132 | 39.5% | 49.4% |

Omitting stages makes a link's margin depend on the stabiliser's tuning, for two more units. The last row needs a 32-bit
incarnation and a truncated cycle in every frame, and would still leave the other classes of 50 units 1.3% of the link.
With 43 units, 2.6% remains and status frames already wait 23 ms. Sharing a component between modes was
[rejected earlier](regulator-state.md).

## Decision

Floats with the golden-ratio dither, taken from the cycle number. The twin keeps doubles, so the twin deviation includes the
rounding error.

| Measurement | Before | After |
|---|---|---|
| Mission: twin deviation | 0.02207% | 0.02206% |
| `commission`: steady-state error | 0.01868% | 0.01869% |
| `commission`: bump of a mode transfer | 4.7e-6% | 6.4e-9% |
| 120 s at 500 µs without noise, with 100 s washouts, `kir` 0.01, the slowest ramps and three modes: twin deviation | 5.7e-6% | 5.1e-5% |
| Scheduled latency bound | 108.8 µs | 103.8 µs |
| Mission without the stagger: worst latency | 414.5 µs | 290.6 µs |
| Mission on one core of a busy host: user time, alternating | 10.31, 10.45, 11.21, 11.38 s | 10.90, 10.44, 12.36, 11.54 s |
| The same in 10 simultaneous pairs: median (range) | 9.38 s (8.33 to 11.44) | 9.14 s (8.41 to 10.11) |
| Share of its profile: checksums | 6.35% | 5.54% |
| Share of its profile: the controller's step, reading peer states, and rounding | 3.69% | 4.46% |

No rise time, settling time or damping ratio of `commission` changed in its four printed digits.
