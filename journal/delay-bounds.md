# How to bound control latency

## Problem

The deadline is 400 µs. Token buckets alone give 2,779 µs on the reference plant, because all 880 control flows may burst
at once. The bound has to use the staggered schedule.

## Choice

Each frame gets an arrival window per port, and each ingress link limits how fast its frames can arrive. That gives
108.5 µs, against 61.6 µs measured in the mission. Most of the difference is a full record frame blocking the same
sample at three ports in a row, which is possible but rare. On random networks measured latencies exceed 95% of their
bounds, so little is left to gain.

Witness flows have a period of 8 cycles. Solving the 8-cycle hyperperiod would multiply the quadratic scan by 64. A unit's
bridges take turns, so they share one window per cycle instead. The analysis takes 22 ms; it took 101 ms before equal LANs
were solved once and announcement routes were shared.

## Which bound a run is checked against

The first version chose one bound for the whole run from its list of events, and assumed that a pause keeps a node on its
schedule. The first mission run disproved that: a backlog of 1,550 bytes against a bound of 476, because a node paused
between latch and release publishes when it resumes. Adding pauses to the list would have left the mission, and most fault
runs, unchecked. Now the LAN compares each control frame with its schedule and keeps separate maxima for disturbed
intervals. The mission then makes about 2,170 scheduled and 2,160 unscheduled comparisons per LAN, with no violation.

One consequence remains. With preemption the mission's maximum, 61.6 µs, falls in a disturbed interval and exceeds the
scheduled bound of 59.8 µs. Any number of paused nodes can resume together, so no scheduled bound can include them.

That was later removed at its source: a paused step's frames now leave at a release instant (simulator-scheduling.md), and
the maximum with preemption is 52.8 µs.
