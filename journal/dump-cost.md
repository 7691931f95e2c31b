# Cost of the dump

## Problem

The mission's dump took over a third of the wall time. It writes 590 MB to a disk that accepts about 1 GB/s, so the
device alone needs 0.6 s. Each sample was copied to a ring, a capture and the spool's queue, and read back for the undo
record of the spool's removal. Each row went to a receive window and then to the archive's queue.

All figures are from 32-core AMD EPYC virtual machines with ext4 on virtio. No change alters the mission's digest.

## Memory

Shares of `perf record` over `--runtime inprocess --jobs 1` on one core of a busy machine, one run each.

| Change | Measured in | Before | After |
|---|---|---|---|
| Captures share the ring's 32 KiB blocks | `Capture::append_samples` and `read_samples` | 1.60% | 0.44% |
| The same, and rows are encoded in memory that the disk writes in place | `memmove` | 2.79% | 0.79% |
| The same | The simulator thread's kernel time | 7.41% | 5.45% |
| The undo record of a removal maps the file | The disk threads' kernel time | 5.68% | 5.42% |
| The ring's state is in the node's prefetched part, and its store comes first | `SensorNode::step` with the append | 6.52% | 1.48% |
| Prefetch a chunk's rows | Encoding and `add_chunk` | 0.90% | 0.74% |

The 6.52% is the first version with shared blocks, which was worse than the original's 3.17%: it stalled on the
recorder's first line and then on the ring's page, one after the other.

On an idle machine with all cores, the 99th percentile of an archive's step went from 369 µs (one run) to 78 to 102 µs
(six runs). The disk threads populate the archive's buffers, so its step takes no page faults in one process.

Two ideas were dropped on estimates. Spooling in place would save a copy of 147 MB, but put every ring in shared
memory. One request for each chunk would need no receive window, but would open each file 3.5 times as often.

## Waiting for the disk

A timer around the wait for a completion showed that most of it is setpoints, not records. In one run, setpoints waited
153 ms during the dump and 64 ms outside it, the archives 46 ms, and a spool's removal 23 ms. A test program wrote 240
files of 256 KiB while another thread synced 4 KiB (busy machine, three runs):

| Write-back | Time for all files | Slowest small sync |
|---|---|---|
| Started for all files, without waiting | 58 to 83 ms | 40 to 46 ms |
| The same in the idle I/O class | 57 to 96 ms | 14 to 41 ms |
| One file at a time | 203 to 241 ms | 4 to 8 ms |
| Four files at a time | 96 to 121 ms | 4 ms |

Syncing 240 small files took 41 to 47 ms on 16 threads, and 16 to 28 ms on 64. So write-back moved to six background
threads that wait for each file, and the service got 48 threads. The mission's waits during the dump, `inprocess` on an
idle machine, in three rounds:

| Variant | Waits, ms |
|---|---|
| Base: pieces of 256 KiB; requests start after 1/16 of the write-back interval | 107; 227; 317 |
| Like the old service: 16 threads, no waiting, 1/4, spools stay cached, one thread for unsynced writes | 146; 233; 343 |
| Base with 16 threads | 120; 164; 124 |
| Base without waiting | 125; 132; 135 |
| Base with spools left in the page cache | 81; 118; 119 |
| Base with **pieces of 128 KiB** | 89; 98; 110 |
| Base with 12 write-back threads | 177; 107; 159 |
| Base with **a start after 1/4** | 129; 138; 125 |

In rounds 2 and 3 the first two rows ran right after the previous round's files were deleted, so compare them only with
each other. The gains are far smaller than the test program suggested, and most are within the noise. The start after
1/16 raised the archive's 99th percentile to 111 to 160 µs, and was dropped. Spools still leave the page cache: this
machine's host backed all its memory, but where it does not, the test program's writes to new page cache took 4 to 6 ms
for each MB instead of 0.5. That gain was not measured in the mission.

With `--speed 1` over the first 4.7 s, the largest lag of the base was 11 to 16 ms in one process, against 18 to 20 ms
for the second row. Over shared memory it was 40 to 50 ms against 31 to 50 ms: no gain. The disk work of the two crashes
in that time takes 2 to 7 ms.

A replay of the dump's writes without the plant was useless on a shared machine: one variant ranged from 311 to 859 ms.

## Start-up and the trigger

Creating the node directories took 81 ms in one run. With no directories for bridges, one thread for the other empty
ones and 41 for the stores, it took 31 to 52 ms in the 15 runs of the last five rows, and up to 114 ms after a deletion.

At the trigger all sensors first touch their queues, and a profile showed them contending for the lock of the one shared
mapping. The queues now lie in eight mappings, and a large request populates its pages with one call. These two changes
were not measured by themselves.
