# A fault excuses no latency that the path can have without it

## The problem

The late message of an unhealthy node is excused up to what its fault can add. That allowance is an upper bound, so it also
covered a link that is late by itself: a bridge at 10 Mbit/s passed `deadline` while it babbled 0.05 Mbit/s
(`rare-babble-hides-late-link.md`). The earlier fix compared the path's fixed delays and one 64-byte frame with the deadline,
which sees neither queueing nor real frame sizes.

## Options

None of the first three was built.

| Option | Why not |
|---|---|
| Record in the emulator how long each frame waited behind a fault's frames | It costs time on every hop, and is still not the cause: a frame that `slow` shifts by 100 µs waits behind *healthy* frames that it never met before |
| Run the scenario again without the node's faults | Exact, but the checker would need the simulator, and a running plant's windows could not do it |
| Emulate 16 idle cycles of control frames | Exact for periodic traffic, but blind to a link that is late only behind a record chunk |
| Compare with the path's scheduled bound | Chosen |

The earlier entry rejected the bound, because it "would also blame plants that meet the deadline". That is true of the rule
"no excuse if the bound exceeds the deadline", above all for FIFO queues, where no path has a bound. Two changes remove most of it:

- The bound is computed with priority queues, whatever the plant has. It is then tight: in each quarter of the 2,000 random
  trees of the analysis test, some latency exceeds 95% of it.
- Only a latency *within* the bound loses its excuse. A frame that a pause has held for 10 ms keeps it.

What remains is a message that really was late, on a path that `analyze` refuses, by an amount that the path can cause without any
fault. That is a `fail`. Babble excuses nothing on such a path, because its allowance grows with the link's slowness.

The bounds are computed only when an unhealthy node's message is late. All of `analyze` takes about 35 ms for 40 units.
