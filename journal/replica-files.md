# A replica's own files are an input

## Problem

A record's file was overwritten on one host of a running plant, without an error of its disk. That host's archive found the damage, raised `store_damaged` and fetched the record again, while the other
replicas' archives did nothing. That host then had another digest than the others and the replay. If `down` preceded the repair, only that host said `fail`.

A replica is a function of its checkpoint and the log only while its files are as it wrote them. It reads them in six ways: a node's request, a node's boot, a checkpoint, the periodic check, the last check, and
a restore. A checkpoint would even carry the damage to other hosts. A rack reads its own copies.

## Options

| Option | Result |
|---|---|
| Widen the replicas' checksum to the whole history | Not built. A follower that differs exits, so damage on the executor would stop the plant. A client could also see the wrong state before the comparison |
| Keep a replica's files in memory | Not built. Retention is unlimited by default, and a dump of 40 units has 215 MB |
| Compare sizes and modification times | Not built. It misses a change by the medium |
| **Keep a checksum of each 4 KiB block in memory, and verify before each use** | Chosen. It costs 0.1% of the files' size |

The checksum is a CRC without its inversions, which is linear. A write changes it by the checksums of the old and the new bytes, and the undo record already has the old ones. So a write needs no further read, and damage
that a write partly covers is still found.

- A damaged file restarts the replica from its checkpoint, which restores or recomputes it. Ending the host, as for an error of its disk, would be simpler but needs an operator. A rack does end its host, because it has no checkpoint.
- A boot runs in the node's process, which does not have the checksums. So the simulator verifies the node's files just before. Of an archive's complete records it verifies only the sizes, which is all that a boot reads.
- The checker shares no code with the storage. Instead, a new defect of a record's file makes the replica verify all files before the result counts, and so does the end of the run.
- The history has its own checksums. A check without a verdict restarts the replica once in each run.
- The stored checkpoint is verified before each restore, because the run's initial state has no checksums of its own. A host fetches only the damaged files again.

## Between two runs

No process has the checksums then, and the host that starts the next run gives its files to all.

| Option | Result |
|---|---|
| One checksum for each node's directory, without the content of records and the audit log; a changed host yields | The earlier design. It missed a change that keeps a size. With the content, three hosts that each have another damaged file still lose one |
| A changed host recomputes the run's end from its checkpoint | Not built. The scenario and the executable can change at `up`, and a record shares its inode with the checkpoint's copy |
| A vote of the hosts on each file | Not built. Every `up` would need all hosts, and read all their files |
| **Store a checksum of each file at `down`; a changed host yields, and the last one fetches its changed files** | Chosen. A fetched file is verified with the fetching host's own checksum, so any host's copy can be tried, also that of one which missed `down` |

A host that has not answered may have the only intact copy, so the start waits for it, or for `declare-lost`.

## What remains

- Release 0.4.0 stored no checksums, so the first start after it cannot tell which host's copy is damaged.
- A history segment that is damaged before its first checkpoint enters that checkpoint. Its host then waits for a later checkpoint of another host, and after `down` there is none.
