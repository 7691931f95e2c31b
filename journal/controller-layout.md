# The controller's memory layout

A controller was 11.6 KB, with the request table's 5 KB of rows and the cache of early peer states between the members that
every step uses. Cachegrind showed one TLB miss a step in `SetpointStore::handle_completions`, a function of six instructions.

Four changes were made together, and only their sum was measured. The digest did not change.

- The table's rows and a joiner's state moved to the heap, and the early states to the end of the object.
- Sensors, store and replica precede the participant, inside the range that the host prefetches.
- The stabiliser keeps the 11 filters and the bounds that it uses, not 17 filters and its whole configuration.
- A bridge's three functions that run for each controller are inline.

| | Before | After |
|---|---|---|
| Instructions per unit and cycle, in controllers, bridges and control law | 23,000 | 20,800 |
| L2 misses, the same (Cachegrind ignores prefetches) | 228 | 192 |
| TLB misses, the same | 9 | 5 |
| First 2 s of the mission on one core, user time in s | 4.22, 4.27, 5.09 | 3.07, 3.44, 3.97 |
| Controller step in `lockstep` over shared memory, p50 in µs | 5.9, 5.2, 6.5 | 5.2, 7.2, 5.9 |
| The same, p99.9 | 66, 56, 74 | 60, 84, 88 |

The times are from alternating runs at a load average of 60 on 32 cores, so they show a direction at best. The whole program's
L2 misses fell only from 1,034 to 1,027. There is no gain in `lockstep`, where the target is 10 µs at p99.9.
