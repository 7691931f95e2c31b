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

## What failed

- The stator-current limiter first computed its allowed reactive current from the instantaneous active current. Under-excited
  on a stiff bus, that sustained a rotor swing of ±0.11 pu of power. A 2 s filter, one more state component, removed it.
- The V/Hz limiter first read the unfiltered voltage, and took over for a moment in the mission's fault.
- Soft start was first inferred from the distance to the setpoint. A search over 3,000 random parameter sets showed that an
  unloaded machine held down by its V/Hz limiter then did not start in equilibrium.
- Inferring the breaker's position from the stator current was rejected: a synchronous condenser passing through zero
  reactive power looks unloaded. The sensors read the auxiliary contact.
