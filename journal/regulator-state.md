# A regulator whose state can be voted

## Problem

Peers start each cycle from the component-wise median of their states, and can learn of a mode change in different cycles.
The twin must also stay within 0.2% of the plant while a limiter acts, although only the plant has noise.

## Decisions

**No mode in the state.** One reference whose meaning depends on the mode would save a component, but the mean of a voltage
of 1.0 and a field current of 1.6 is a reference for neither. Each loop has its own, and the idle one tracks its measurement.
The state has 27 doubles, 17 of them for a PSS2B with a filter of order 8; 24 would have limited that order to 5.

**Limiters bound the error and have no latch.** A latch would switch in different cycles in plant and twin. The inverse-time
limit instead falls continuously as its thermal capacity is used. With each limiter active the twin deviation was 0.012% to
0.035%. Pausing, isolating or restarting each peer in turn changes the voltage by exactly 0 in every mode and limiter.

**Conditional integration.** From 100 ms after the mission's fault, the voltage error is 2.1%; with back-calculation, 10.5%.

## Starting without any state

Campaigns showed the voltage 3% beyond a limiter's limit after all four controllers restarted in a transient. The table gives
the worst twin deviation, and the time until it stays within 0.2%, over 12 restarts of 10 ms, 80 ms apart, on one unit.

| Initial state | Grid fault, no stabiliser | Grid fault | 5% step |
|---|---|---|---|
| Integrator from the field voltage | 5.35%, 5.4 s | 9.64%, 11.8 s | 3.85%, 4.1 s |
| From the field current | 1.33%, 2.5 s | 6.49%, 11.8 s | 1.76%, 4.1 s |
| Also the stabiliser's power limited to the dispatch | | 2.64%, 4.6 s | 1.76%, 4.1 s |

The integrator was the first guess, but the stabiliser caused the long tail: its washouts took one sample of a rotor swing as
the mean power. The dispatch comes from the plant file, so a restart while a unit reloads after a load rejection starts from
too high a power. Fading the stabiliser in was rejected, because a line trip is unstable without it.

The V/Hz limiter's speed filter needed a state component. The flags for soft start and mode transfer were merged to free one.

## What failed

- The stator-current limiter first computed its allowed reactive current from the instantaneous active current. Under-excited
  on a stiff bus, that sustained a rotor swing of ±0.11 pu of power. A 2 s filter, one more state component, removed it.
- The V/Hz limiter first read the unfiltered voltage, and took over for a moment in the mission's fault.
- Soft start was first inferred from the distance to the setpoint. A search over 3,000 random parameter sets showed that an
  unloaded machine held down by its V/Hz limiter then did not start in equilibrium.
- Inferring the breaker's position from the stator current was rejected: a synchronous condenser passing through zero
  reactive power looks unloaded. The sensors read the auxiliary contact.
