# Saving and restoring a whole plant

## Problem

A plant's state existed only inside its processes, so a run could not be resumed or moved. The targets for 40 units are a stop of at most
100 ms for a save, and at most 2 s for a restore.

## Decisions

| Question | Chosen | Rejected, by reasoning and not by measurement |
|---|---|---|
| When | At the end of a segment. The channels between workers are empty, so no state depends on the workers | Draining the LANs first, which changes the run |
| Plain structures | Field by field through structured bindings, so none is forgotten and no padding is saved | `memcpy`, which saves padding and pointers |
| A node's process | It serialises itself into its mailbox, in chunks of 64 KiB | A fork: the storage queues are shared memory, which it does not snapshot |
| Real files | Read in the background, with the disk's undo records applied in memory | Reading up to 290 MB while the plant is stopped |
| Large files | Copied once, by checksum | Hard links: every write would need a check for links, and damage to a record would damage every checkpoint |

## Size and roofline

The mission, in MB. Contents are the large files, which checkpoints share.

| Plant time | Sensors | Archives | Other | File | Contents |
|---|---|---|---|---|---|
| 1,000 ms, steady | 64 | 0.4 | 26 | 51 | 0 |
| 2,500 ms, dump | 116 | 58 | 30 | 139 | 123 |
| 3,105 ms, storm | 137 | 62 | 37 | 162 | 234 |
| 3,600 ms | 211 | 57 | 33 | 196 | 291 |

One core of the 32-core Intel Xeon virtual machine copies 1.0 GB/s into new 4 KiB pages, 2.4 GB/s into new huge pages, and 5 GB/s into touched
memory. So the largest state, 302 MB, needs 0.3 CPU-s: 38 ms on 8 cores. On 32 cores one archive's 30 MB sets the floor, 13 ms. `lockstep` copies twice.

Zstandard on those 302 MB: level -5 gives 230 MB in 0.46 CPU-s, level 1 gives 203 MB in 1.6, level 3 gives 173 MB in 3.9, and level 9 gives 161 MB in 14.
Level 1 is used. It saves only 10% of the contents, which therefore stay uncompressed.

## Measurements

`checkpoint_benchmark scenarios/mission.toml RUNTIME JOBS TIME_MS...`. Other programs shared the machine in every run. The targets were
met up to a load of 46 and missed above 58; each row is a single run. A restore counts from reading the file until two cycles have run, in a new process.

| Runtime, jobs | Load average | Plant time, ms | Stop, ms | Restore, s |
|---|---|---|---|---|
| `lockstep`, 8 | 1 to 37 | 1,520 to 1,524 | 97, 90, 60, 47, 47 | 1.0 to 1.3 |
| `lockstep`, 8 | 97 to 132 | 2,500; 3,600 | 192; 226 | 3.0 to 5.1 |
| `lockstep`, 32 | 39 to 46 | 1,000; 2,500; 3,105; 3,600 | 78; 85; 54; 67 | 0.7 to 1.6 |
| `lockstep`, 32 | 58 to 129 | 1,000; 2,500; 3,105 | 147; 251; 166 | not reached in the time allowed |
| `inprocess`, 32 | 108 to 129 | 1,000; 2,500; 3,105; 3,600 | 48; 149; 60; 76 | 0.5 to 2.0 |

On an idle 32-core AMD EPYC, at f571662a, three runs at each of those four plant times met both targets:

| Runtime, 32 jobs | Stop, ms | Write in the background, ms | Restore, s |
|---|---|---|---|
| `lockstep` | 29 to 73 | 118 to 1,041 | 0.62 to 1.46 |
| `inprocess` | 13 to 40 | 126 to 808 | 0.24 to 1.07 |

The mission itself, alternating with f9ad183 there, took 6.47, 6.65 and 6.38 s against 6.09, 6.72 and 6.31 s, and in one process 2.76, 2.90 and 2.78 s against 2.68, 2.87 and 2.85 s.

A restore in `lockstep` at 3,600 ms first took 21 CPU-s (f0251f52), because each of 724 forks copied the page tables of the checkpoint in memory.
The fork servers now discard those pages: 7.5 CPU-s (cd7659fc). That commit also restores the disks while the nodes load, and saves large nodes into
huge pages. Those two were not measured separately, and the stop did not visibly improve under load.

Streaming a node's state into its mailbox, without a buffer in its process, should have halved the page faults. It gave stops of 85, 63, 63, 63 and 65 ms
against the first row, which is no clear gain, and was dropped.

## What failed

The first restores lost a bundle's state. A member of a joined bundle can still have a port detail, and loading recomputed its mode as plain.
The scenario with every fault passed; the one with predictable faults and the random schedules found it, also through the LANs' statistics.

The tests were seen to fail with each of these left out: the switches' token buckets, the boot counts, the twin's delayed measurement, and the
retention of undo records.
