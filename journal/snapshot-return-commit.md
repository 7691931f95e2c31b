# One commit point for a return to a snapshot

**Problem.** A return rewrote the nodes' disks in place. A kill left a mix of two states, and a full disk ended the plant. Testers showed both in 3 of 3 tries.

**Options.** They were compared by reading; only the last was built.

| Option | Why not |
|---|---|
| A marker, after which `up` repeats the restoration from the snapshot | It needs the same build and the snapshot's directory at that start, and free space after the old files are gone |
| Swap two `nodes/` directories with one rename | Any node's directory can be a link or a mount point |
| One `DirectoryChange` | Chosen. All space is taken before the commit, and any build completes it |

**What the change has.** The ended run's disks, history and reports; the snapshot's disks; and `settled.bin`, `triggers.bin` and `unarchived.bin` of the snapshot's instant. Without these three, a start after a
kill would report the later records as lost with the disks. It also has `unlogged_return.json`, from which the next run writes the audit entry and takes the acknowledgements back. The file stays until that entry
is durable, and a start writes the entry only if the log lacks it.

**What it lacks.** The ended run's `initial_state` can have dangling links, which a change refuses, so it is renamed after the commit. The links of `operator/previous` change then too. A kill in between costs the
replay of the ended run, or the record files of `check operator/previous`, but no data. An error after the commit ends the plant, and the next `up` has the snapshot's data.

**A wrong guess.** The first refusal for lack of space threw an error that the request handler did not catch, and so still ended the plant. So did any read error in a snapshot. Both are refusals now.
