# Every miss is counted, and two cycles without control are never `pass`

## The problem

Two scenarios from a tester showed `0 missed`. In one, all eight bridges of a unit were cut off for 180 cycles, and the
verdict was `pass`. In the other, the clocks drifted apart until no bridge applied a command for 13.4 s.

Both had one cause: the checker dropped every cycle of an unhealthy bridge before it counted. To catch the worst results
of that, `not_controlled` had grown into a second pass over the firings with five allowances: 200 cycles for any gap, the
time to rejoin after a stop, and 2, 10 or 200 cycles after a clock step, depending on its size. It took that size from the
event, which was wrong when a later event had overridden it. So one allowance hid a pause of all controllers for 150
cycles, and another ended within a cycle and gave `outside` for a step of −900 µs.

## Options

| Option | Result |
|---|---|
| Record each clock's effective offset, and keep the allowances | Fixes the overridden event only. 180 cycles without control still pass |
| No allowance: intersect the cycles that each unhealthy bridge missed, in the pass that counts them | Chosen. 75 lines and the second pass go, and nothing is inferred from events |

For the counts there was a choice of meaning. If `missed_cycle_count` included the misses of one crashed bridge, a script
that requires 0 under single faults would start to fail on a plant that keeps its promise. So the excused misses have their
own metric, the summary shows both, and their sum is every miss.

## The wrong guess: the step of −900 µs was not a false `outside`

The known issue said that this step should pass. The rows showed that it should not: all bridges held three times, and
3.9 ms passed between two fresh commands. Steps that did pass had gaps of up to 3.5 ms, which the allowance covered.

| Step of all clocks, at 200.7 ms | Gap between fresh commands before | After |
|---|---|---|
| −900 µs | 3.9 ms | 1.9 ms |
| −500 µs | 3.5 ms | 1.5 ms |
| +900 µs | 2.0 ms | 2.0 ms |

So the plant was at fault, in two places:

- After a step, a node's timer moved to the *nearest* instant of the new clock. Beyond half a cycle that repeated a cycle
  number, which stops a controller, and made the bridges discard a good command as one from the future. The timer now
  behaves like an absolute one: a step back by less than a cycle only delays it.
- A controller took any interval above 1.5 cycles for a pause. A pause that costs a step makes it 2 cycles, so the limit is
  now 1.998, which allows for the counter's 0.1%.

A controller that such a step makes late keeps driving, as one that has drifted there always did.

Three regression scenarios used a step of about −540 µs to make a controller repeat a cycle. Each now has a step of a whole
cycle 1 µs earlier, which gives the same steps as before, and keeps its expectations.

## Cost

More runs beyond the premise are `outside`, for example a restart of all bridges, or a step of all clocks by over a cycle.
