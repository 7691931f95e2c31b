# The first runs under ThreadSanitizer

## Problem

The simulator's threads exchange packets through lock-free channels, and only equal digests showed that they do so
correctly. A race that does not change the history passes such a test.

## Runs

| Run, built by GCC 12 with `-O1 -fsanitize=thread` | Reports |
|---|---|
| The history and disk tests | None |
| The simulator's tests | 32, all of one race |
| 20 units on 9 threads for 700 ms, with every kind of fault and a dump | None |
| The first 3.3 s of the mission on 12 threads, with a capture | None |
| A campaign of 6 runs | None |
| `peerex up` with 2 units, setpoints, faults, a dump, `echo` and metrics requests | None |

A LAN that duplicates a packet copied its whole header, while a tracker on another thread could be writing the header's
tag. That needs a unit that is spread over workers, as in `lockstep`. The simulator never used the tag of a copy, so no
result was wrong. A copy now gets the tag 0, and the network reads no tag.

Every program that linked the physics first crashed before `main`: the resolver of a `target_clones` function is
instrumented, and runs before the sanitizer's start-up. That build now has no clones.

## What `make sanitize` runs

The lockstep tests took up to 273 s each under the sanitizer on a loaded machine, and it cannot see memory that
processes share. So the preset runs one short in-process scenario with every fault, with whole units on each worker and
with units spread over workers. The sanitizer does not model `atomic_thread_fence`; the worker pool uses one only to
avoid a lost wake-up, and never to publish data.

That test reports the race without the fix, and nothing with it. The preset costs 11.4 CPU minutes to build and 18 s to
run.
