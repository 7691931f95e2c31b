# Stalls in the nodes' steps

## Problem

The goal was to cut the cycles of the nodes' steps by 40%. In the mission on one core, the nodes and the history had about 40% of
the user time. The largest function, the checksum, had 7%, and no other more than 3%. In `lockstep` on 8 cores the nodes'
processes had 10% of all samples in user code on a quiet host, and 16% on a busy one.

## Method

The virtual machines had no hardware counters, and equal runs differed by a factor of two. So both variants ran at the same
time on one core, and `perf` counted their samples: the first 1.4 s of the mission in one process, three rounds. No change
altered the digest.

## Changes

| Change | Samples of | Before | After | All user time |
|---|---|---|---|---|
| No `rep stos` or `rep movs` for peer states, commands and the replica's input; samples are copied from the frame | The controller's own functions | 1,165; 1,190; 1,565 | 746; 723; 1,089 | 0.96 to 0.97 |
| The same | The bridge's | 518; 531; 707 | 423; 492; 612 | |
| The setpoint server and the trigger announcer lie in the controller's prefetched part | The controller's, and the executor's prefetches | 1,941; 2,081; 1,717 | 1,636; 1,798; 1,588 | 0.97 to 1.00 |
| A gateway searches only the observer's paths, and keeps the links' parents in one array (3.5 s, two rounds) | `LinkMonitor` | 1,035; 898 | 646; 596 | |

With the first change, the best of 48 short runs of `control_step_benchmark` fell from 719 to 547 ns for a controller, and
from 130 to 114 ns for a bridge. Together the changes save about a sixth of the units' steps, so **the goal was missed**.

GCC clears a whole aggregate if its initialiser omits one element, even of a padding array. Building the setpoint separately
avoided that, but replaced it with a store-forwarding stall of the same size.

## The checksum's roofline

A unit checksums 14.7 kB in a cycle. That is 1,840 `crc32` instructions, or 0.2 s for the mission at one in each clock cycle;
the profile had about 0.55 s, first touches of the frames included. A test program checked a step's frames, in ns:

| Variant | Bridge, 8 frames | Controller, 20 frames |
|---|---|---|
| A call for each frame (kept) | 53 | 130 |
| Inlined | 47 | 130 |
| Two frames interleaved | 38 | 104 |

In the plant, a first pass that interleaved adjacent frames of equal size was slower: 2,269, 2,322 and 2,159 samples in reception
and checksums, against 2,191, 1,998 and 2,064.

## Page walks

In a node's process, 60% of the user samples are in the loop around the futex call, on the first touches of the code, the wake
group and the stack. We guessed that the cold page tables of three distant address ranges were the cause. In one prototype each
fourth unit of a run used each variant. The figures are the nodes' user samples in two runs on 8 cores.

| Variant | Samples |
|---|---|
| Unchanged | 4,492; 4,485 |
| The program's code copied to huge pages before the fork | 4,346; 4,316 |
| The stack, wake group and mailbox under one page table beside the program | 4,632; 4,296 |
| Both | 4,420; 4,026 |

That is about 1% of the run, for a `makecontext`, three kinds of `mremap` and a program that profilers cannot read. On a second
machine the differences between cores hid it. The host probably maps its guests with 4 KiB pages, so that every page needs a
nested walk whatever the guest does.

Huge pages for all allocations below 16 or 128 KiB in one process gave user times of 0.88 to 1.05, and 8 to 14 times the kernel
time. Link-time and profile-guided optimisation were not tried again; see `step-memory.md`.

## What remains

The first touches of a node's pages are about 10% of the user time on one core. Moving the discovery state out of the node
objects would put two bridges on a page; it was not built. In the mission each gateway's steps take 0.19 s and each archive's
0.22 s, and the workers wait 0.16 to 0.2 s for the setpoints' syncs. Four concurrent syncs take 0.7 to 0.9 ms and one alone
0.5 ms, whether they append or overwrite.
