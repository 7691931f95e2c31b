# The cost of a controller step

## Cache misses

In a profile of the mission on one core, functions of a few instructions took over 1% each:
`SetpointStore::handle_completions` 1.4%, `compare_table_digest` 1.3% and `send_retained_frames` 1.3%. Each is the first
to touch a cache line. The table gives shares of all `perf` samples in the first 2 s of the mission, for three alternating
runs on a loaded machine. Each row includes the rows above it, and the digest did not change.

| Variant | Participant, % | Controller, % | Sensor and `memmove`, % |
|---|---|---|---|
| Before | 9.1, 8.9, 9.4 | 10.2, 11.1, 11.6 | 7.0, 7.1, 7.4 |
| One due step for the retained frames; the lease state next to the reception state, and prefetched | 6.4, 6.7, 6.5 | 10.1, 9.5, 9.7 | 7.0, 6.2, 7.0 |
| The controller prefetches its state | 7.5, 7.8, 6.4 | 5.7, 6.3, 5.5 | 7.9, 5.8, 7.2 |
| A capture prefetches its next block (dropped) | 6.9, 7.2, 7.1 | 5.2, 5.6, 6.6 | 8.2, 8.1, 5.6 |

On a quiet machine the gain of all three is within the noise: the whole mission on one core took 13.46, 14.68 and 13.93 s
before, and 13.67, 14.28 and 13.09 s after.

## The tail in lockstep

The guesses were page faults after `fork` and preemption. A temporary patch of `NodeHost::run_timed_step` logged each
timed controller step with its cycle and the change in `getrusage`: 39,297 steps in the first 3.2 s of the mission, in
three alternating runs on a quiet 32-core virtual machine.

| `lockstep` | Before the changes above | After |
|---|---|---|
| Steps over 10 µs | 193, 164, 292 | 297, 136, 103 |
| Of those, with a page fault | 7, 7, 9 | 7, 8, 20 |
| Of those, with a context switch | 0, 1, 0 | 0, 0, 1 |
| p99.9 from 200 to 1,400 ms, with no fault or dump, µs | 54, 61, 59 | 59, 47, 57 |
| p50 in the discovery storm, µs | 6.4, 7.0, 7.7 | 6.1, 5.7, 5.0 |
| p99 in the storm, µs | 12.5, 12.5, 12.8 | 11.1, 11.1, 9.9 |
| Steps over 10 µs in the storm, of 428 | 21, 33, 45 | 12, 12, 4 |

Both guesses were wrong. The steps near 55 µs also occur when all steps do nearly the same work, so they are probably
interrupts or exits to the hypervisor; that was not confirmed. The storm's p99 is real work: up to 24 announcements a
cycle. Fewer would prolong the round and change the digest, which was not tried.
