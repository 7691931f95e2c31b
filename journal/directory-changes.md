# Changing a directory without losing it

## The problem

Model testers found nine ways in which a start, an upgrade or a checkpoint destroyed the only copy of setpoints or records. They had three causes:

1. A file had two names, and one was rewritten or deleted.
2. A directory was changed in place, with no commit point.
3. An error was read as "nothing there".

## One change, one commit point

| Option | Result |
|---|---|
| Build `nodes.new` and rename it | Impossible if `nodes/` or an archive is a mount point, and it replaces a symbolic link |
| A marker, and repeat the change after a kill | Each change needs its own recovery, and a full disk shows only after the old files are gone |
| A plan of the final state of each path. New files are staged on their destination's file system, and one rename commits the plan | **Chosen:** `DirectoryChange` |

The plan has no moves. A repeated move cannot tell the old source from a new file of that name, and fails between file systems. A link and a removal are
independent of their order, so every step can be repeated. Only the chosen option was built; the others fail a requirement, so there was nothing to measure.

## The first run of several hosts

The first executor merges all hosts' shares. If it fails before the run has begun, its successor merges them again, so they must still be there.

| Option | Result |
|---|---|
| A log entry that commits the initial state once a majority has it; no host changes its directory before that | A new phase of the protocol for every run, although only the first needs it. Later runs start from disks that every host has |
| A host serves the merged state once it has it | An executor of an older epoch can still begin to replace its files while they are being read |
| Each host copies its share aside before it first follows a run, and serves that copy until a run has ended | **Chosen.** The share never changes, so no order between the hosts matters |

## Runs whose `inputs.toml` release 0.4.0 rewrote

No build could end such a run: 0.4.0 refuses the checksum, and no other build can load its checkpoints. The log before them is deleted.

| Option | Result |
|---|---|
| Delete the replicated state, and treat each directory as a restored backup | If only some hosts are affected, it destroys a run that 0.4.0 could still end exactly |
| Correct the checksum, and tell the operator to end the run with 0.4.0 | Exact, but needs the old program |
| Correct the checksum. If every host then has such a checkpoint, start a new run from the newest `nodes/` | **Chosen.** If a host has an intact one, it asks for 0.4.0 as before, and that now works |

A host that waited for a checkpoint never touched `nodes/`, so that is as the run left it. The replicas are at different points of one history, so the one with the highest versions of
the setpoints has them all. Hosts do not sync `nodes/` during a run: after a power loss the last seconds can be missing, which the hosts' logs say. The verdict is `no_verdict`.

## Tests of the kind

`libraries/file_fault.c` kills a process group, or fails a call, at a chosen file-system call.

- `DirectoryChangeTest` tries every call of a change, with a kill, EIO, EMFILE and ENOSPC, and a second fault during the recovery.
- `test_file_faults.py` does so for whole plants: a restart on one machine, a new run, a first start from a backup, an upgrade, and `down`. Calls whose paths differ only in numbers form a class,
  of which it tries the first and a middle call. CI runs a fixed sample, and `PEEREX_ALL_FILE_FAULTS=1` all.

There are about 8,700 such faults, of which CI runs about 640. A random 1,280 and CI's sample lost no data.

Neither drops unsynced writes, so the order of the syncs is checked only by reading.
