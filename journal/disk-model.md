# Real syncs with a deterministic crash

## Problem

A completion must mean that `fdatasync` has returned, yet it must arrive at a plant time that does not depend on the
machine. A crash at plant time t must leave exactly the requests that completed by t, even if it is a `kill -9` in the
middle of a step. On the development machine (ext4 on virtio) creating and syncing a small file takes 0.58 ms and
syncing 64 KiB takes 0.38 ms, against a cycle of 1 ms for the whole plant.

## Options

Only the last was built; the others were rejected on those figures or by reasoning.

| Option | Why not |
|---|---|
| Do the I/O at the completion time | Needs no undo, but every sync stops the plant. The first 5 s of the mission have 2,288 `fdatasync` and 686 `fsync` calls, so over 1 s. |
| An I/O thread in each node process, with an undo journal on disk | SIGKILL can land between the journal entry and the write, or inside either. It adds 724 threads, and leaves journals behind if the launcher dies. |
| `syncfs` for each batch | Also waits for the history and for every other program on the file system. |
| **Queues in shared memory, executed early by the launcher's threads, with undo records on its heap** | Chosen. A kill cannot interrupt the I/O, and `inprocess` uses the same code. |

A thread holds one file at a time, so 16 threads bound the open files. If the launcher dies, the disk holds a superset
of what was confirmed.

## A wrong first version

The node retired a request, which frees its undo record, at the end of the step that received the completion. A node
can be killed after that and before its reply. The step then counts as not run, and the crash may precede the
completion. Requests are now retired in the following step. This was found by reasoning;
`CrashBeforeTheLastStepUndoesWhatThatStepReceived` covers it.

## Evidence

The first 4 s of the mission ran with a script that killed or briefly stopped a random node several times a second.
Three runs (two over UDP, one over shared memory) wrote replay files with 576, 246 and 405 events, and each replay in one
process gave its run's digest.

## Cost

Samples of `perf record` in the disk threads over the first 5 s of the mission, `inprocess --jobs 1`, on a busy machine.
Each pair ran side by side. Archives write a record in 66 KiB pieces and defer the sync to the last.

| Variant | Samples | The first variant beside it |
|---|---|---|
| Start write-back after each piece; files on parallel threads | | |
| No write-back before the final sync | 11,557; 9,613; 11,077 | 15,729; 13,674; 12,725 |
| **Write-back each 256 KiB; one thread unless the batch syncs** | 8,296; 9,455; 10,345 | 10,673; 11,272; 14,657 |

Both gain about 23%. The last was kept because without write-back a slow disk gets all 440 MB at the end of the dump.
The two parts of that change were not measured separately. The disk threads still take 6 to 10% of that run's CPU.

The in-process executor costs 11 to 13 µs for a cycle of 724 empty nodes, 16 ns a step. With real nodes its share of the
profile was 4.4 to 5.0%, because the host and the node's first line miss the cache. Prefetching both for the whole batch
left 1.4 to 1.5%, but the nodes' own `step` functions rose by about 1.6 points, so the gain is about 1.7%.
