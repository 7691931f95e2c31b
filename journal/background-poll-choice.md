# The default of `timing.background_poll_us`

## Problem

A frame outside the control class counts for a step once it has waited for `background_poll_us`. That is the simulator's
lookahead on the LANs: from one cycle up, a node runs two steps for each wake-up. Every hop of a setpoint request and of
discovery pays for it in plant time. The limits are a p99 of 25 ms for acknowledgements and 100 ms for rediscovery.

## Cost in plant time

Acknowledgements: 40 units, Poisson arrivals at 200 requests/s with Zipf exponent 1.1 for 3 s, through both gateways. The
record dump starts at 0.3 s, and `gateway1` and one controller of each unit crash at 1 s. Each seed has 560 to 618
requests, the same with and without ids. Up to 7 of them were in `gateway1` when it died and got no acknowledgement; they
are not in the quantiles. Rediscovery: the mission, from the return of `b.room` until the last of 724 nodes has heard every
other on LAN B. Each cell is the worst of seeds 1 to 3, in ms. All 45 runs held every promise.

| `background_poll_us` | 350 | 1,000 | 1,375 | 1,875 | 2,875 |
|---|---|---|---|---|---|
| Without an id: p50 | 7.3 | 9.5 | 11.5 | 13.4 | 17.4 |
| p99 | 8.1 | 12.0 | 14.0 | 14.1 | 18.1 |
| maximum | 8.1 | 12.1 | 14.1 | 16.1 | 20.1 |
| With an id: p50 | 11.3 | 14.5 | 17.5 | 20.4 | 26.4 |
| p99 | 12.1 | 18.0 | 21.0 | 21.1 | 27.1 |
| maximum | 12.1 | 18.1 | 21.1 | 24.1 | 30.1 |
| Rediscovery | 33.6 | 35.2 | 35.6 | 37.1 | 37.1 |

2,875 misses 25 ms with an id. At 1,875 the margin is 3.9 ms. It is smaller in a shorter sample, where the p99 is nearly
the maximum: 23.6 ms of 358 requests in [setpoint-bindings.md](setpoint-bindings.md).

## What the change did to the tests

13 C++ tests failed at 1,875, none through a fault of the nodes. They had the round trip of 2 cycles in their event times or
limits; it is now 5. Two more still passed, but with faults that began in the read instead of the write. The setpoint
tests that aim at one phase of a request now derive their times from the round trip, and run at 350 and 1,875. The p99 of
10 ms is still tested at 350.

## The choice

| `background_poll_us` | 1,000, with pairs of steps | 1,875, without pairs | **1,875** | 2,875 |
|---|---|---|---|---|
| The mission on 32 cores | 21.1 s | 7.1 s | 6.0 s | 5.9 s |

Pairs pay only from 1,850 µs ([unit-scheduling.md](unit-scheduling.md)), and without them the mission is 18% slower than the
best. So 1,875 was the smallest of the tried values within 10% of the best speed. A later round on a slower machine, with one
run each ([speed-measurements.md](speed-measurements.md)), gave 9.1, 7.3, 6.9 and 6.3 s at 350, 875, 1,875 and 2,875. That leaves
875 outside the 10% too, but only 5% behind 1,875, so the choice deserves a repetition with more runs.
