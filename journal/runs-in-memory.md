# Campaign and sweep runs in memory

## Problem

The target was 2.5 times the unit-seconds a second of commit f4528c2's campaign. With two jobs on the shared 32-core machine, the kernel had 33 to 37% of a
campaign's samples: disk threads, files in `/dev/shm` and new mappings for each run. A run on files cannot be forked either.

## Design

- **Disks.** The nodes keep their queue, its limits and its completion times, so the digest cannot change. The disk on files executes early and keeps undo
  records. In memory a request takes effect only at its completion, and a power loss drops the rest. One model test covers both.
- **History.** Blocks are hashed as before and kept as plain rows; beyond 512 MiB they are encoded. The checker reads them, and the record files, through
  the same classes as on disk. No check is left out; the traces and statistics that only a report needs are.
- **Queues** are mapped once for each process and reused.

`campaign-design.md` rejected suppressing the syncs, since campaigns would then test other storage code than a run does. That cost is now paid: a
campaign no longer exercises `NodeDisk`. A test compares 12 schedules in both forms, and the printed command of any point runs on files.

## Each change

| Change | Workload | Before | After |
|---|---|---|---|
| Disks and history in memory | 60 runs, 2 unpinned jobs, shared machine | 9.2 s; kernel 37% | 5.1 s; kernel 4% |
| Huge pages for the heap | Campaign on 8 cores, unit-seconds a second | 218, 243 | 211, 234 |
| The same | 32 forked points of the mission on 8 cores | 25.1 s | 21.4 s |
| Threads for a run that would end last | 20 runs, one of 40 units, 4 jobs | 8.0 s | 4.1 s |
| Link-time optimisation, not adopted | Campaign on 8 cores | 239, 243 | 247, 262 |
| That with profiles, not adopted | The same | 215, 212 | 227, 241 |

The results of the first row's campaigns were equal. Huge pages raised a 40-unit run from 0.74 to 1.66 GB, because nodes reserve buffers that they
never touch, and these virtual machines pay several seconds for each gigabyte that is touched for the first time. So only a run that forks gets them.
Profiles would double the build for about 10%. Jobs are no longer pinned, since pinning had only kept their disk threads near; that, and the
heartbeat's rate of four a second, were not measured by themselves.

## The target is missed

The first row misled me. With as many jobs as cores the old campaign pinned them, and on an idle 8-core machine the gain is only 1.2: 177, 219 and 239
unit-seconds a second against 218, 259 and 296, alternately. The two commits also generate different schedules: the new ones complete 1.7 times as
many records for each unit-second. On 32 cores the gain is 1.3, with 729 against 556 ([speed-measurements.md](speed-measurements.md)).

A regression over 298 runs, each in its own process, divides the user time:

| Cost | f4528c2 | Now |
|---|---|---|
| Each unit-second | 18.6 ms, 46% | 22.1 ms, 59% |
| Each fault | 0.45 ms, 23% | 0.40 ms, 16% |
| Each babble, in addition | 3.6 ms, 8% | 4.8 ms, 9% |
| Each run, with the start of the program | 11 ms, 6% | 19 ms, 8% |
| Records and setpoints | 15% | 12% |

What is left is the simulation itself, and it is flat: LANs 26%, engine 19%, nodes with their library and control code 25%, frame checksums 5%, allocation
3%, checker 2%, history 2%. No function has more than 6%. Another factor of 2 needs a step of half the cost, or skipped frames and checksums, which would no
longer test the product. Small plants fit in the cache, so their prefetches, about 3%, may be wasted; that was not tried.
