# The cost of a controller's and a bridge's step

The target was well under 1 µs for a controller. `control_step_benchmark` replays one node's recorded frames. Its first
result was 2.6 to 3.9 µs, on a machine with a load average of 17 to 35. Times varied too much to rank small changes, so
the table also gives Cachegrind's counts for one unit and cycle (4 controllers, 8 bridges, 1 MiB last-level cache).

| Change | Before | After |
|---|---|---|
| Compare peer states with `memcmp`. `std::ranges::equal` on `std::byte` had compiled to a byte loop, so the shortcut for identical states was the most expensive function. | 18,000 instructions; 2,639 to 2,943 ns a step | 320; 1,751 to 2,603 ns |
| Vector types in the sample median, instead of relying on the compiler | 8,000 instructions | 2,956; 1,651 to 2,295 ns |
| Peer states on the stack. The history cache is used only for a peer whose clock is early. | 111 misses | 2 |
| A bridge's commands on the stack | 29 misses | 6 |
| No sort when all commands are identical | 2,016 instructions | 648 |

After the first two changes, 44% of the remaining time was the frames' checksums, which is also where the replay first
touches each frame.

With all five changes, three runs at a load average of 27 gave 1,381 to 1,952 ns for a controller and 305 to 402 ns for
a bridge, publish-subscribe included. After the checksum change in `frame-cost.md`, three runs at a load average of 34
gave 860 to 1,067 ns and 235 to 302 ns. That is about 1 µs for a controller, and not well under it.
