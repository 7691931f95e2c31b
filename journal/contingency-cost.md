# Where a contingency case's time goes

## Problem

6,330 cases in 12 minutes on 32 cores allow 3.6 core-seconds for each. I expected the second check of the shared beginning and the stability probe to be the waste.

## Measurement

`getrusage` at the end of each phase, in the forked processes of 15 cases of `scenarios/contingency.toml`. Cells are medians of user plus system seconds. The
32-core virtual machine had a load of about 100 from other work.

| Phase | At rest | In the grid fault | In the dump | Share |
|---|---|---|---|---|
| Plant time after the fork | 0.55 s | 3.35 s | 1.94 s | |
| `fork()`, in the parent | 0.01 | 0.01 | 0.01 | 0.2% |
| Loading the case | 0.02 | 0.02 | 0.03 | 0.4% |
| Simulation, user | 1.00 | 8.16 | 4.38 | 80% |
| Simulation, page faults | 0.10 | 0.64 | 0.82 | 9% |
| Destroying the plant, and the digest | 0.08 | 0.07 | 0.06 | 1% |
| Check, without the probe | 0.04 | 0.43 | 0.41 | 5% |
| Stability probe | 0.11 | 0.11 | 0.11 | 2% |
| Exit | 0.03 | 0.09 | 0.13 | 1.5% |
| Whole process | 1.38 | 9.53 | 5.96 | |

The mean is 5.6 s, so 18.5 minutes on 32 cores. A second sample gave 6.5 s. I blamed the load, but 30 link cases on the nearly idle machine took 199 s with
their base case and shared beginnings, or about 6 s each. **The target is missed**, and my guess was wrong. Checking the beginning once could save
at most 2%, and caching the probe 2%; neither was built. Even with no other cost, the simulation needs 4.5 s. The rest of the gap is the engine's: 2.3 s for a second of plant time during a dump.

## Page faults

They are the largest cost of the batch layer. The first write to a shared huge page splits it, and each small page is then copied by a fault of its own. Three designs ran at the same time, on 18 cases each:

| Heap | At rest | In the grid fault | In the dump | Mean | Faults in the dump |
|---|---|---|---|---|---|
| Small pages | 1.44 | 11.54 | 7.19 | 6.72 | 252,000 |
| Huge pages, copy-on-write (kept) | 1.51 | 11.09 | 6.92 | 6.51 | 163,000 |
| Huge pages, all copied after the fork with `MADV_COLLAPSE` (commit 84455abc) | 2.47 | 10.63 | 6.86 | 6.65 | 38,000 |

Copying at once removes most faults, and also makes the user time 10% shorter, probably through fewer TLB misses. But it takes 1.2 to 1.5 s, because it also copies
the buffers that the nodes reserve and never touch. If the state of a cycle were contiguous, copying only that could keep most of the gain.

## The submitting process

6,336 cases of one small unit give 20 MB of JSON and 2.6 MB of HTML. Merging them, which writes all three files, took 4.3 s and 270 MB.
