# Backups and snapshots are checkpoints with two different promises

## Problem

A plant could only be copied while stopped, and the README warned that unpacking such a copy over a directory lists later records as lost. A plant on several hosts could not change them at all.
A trainer could not repeat an exercise without a new `up`, which starts in equilibrium.

## Backups

| Option | Why not |
|---|---|
| Copy the live files, in the order in which records travel | Each store is from another instant, like four old disks at once, and a read can tear a record. On paper only |
| The checkpoint file | Only its own build reads it, and a backup must outlive an upgrade |
| **The disks of a checkpoint, in a tar archive** | Chosen. The checkpoint already gives every disk at one instant, while the plant runs on. `tar` can read the result without peerex |

libarchive brings eight more shared libraries. `peerex --version` went from 6.7 to 9.7 ms of CPU time (20 runs each); nodes are forked, so they do not pay that. The release in Debian 12
cannot add Zstandard's checksum, so the last entry lists one for each file.

A restored directory is an ordinary plant. A new placement adopts it by the path that joins the directories of release 0.3.0, so that needed no code of its own.

## Snapshots

A return uses cycles again. Record names and setpoint versions derive from the cycle, so two timelines can have different records of one name.

| Option | Why not |
|---|---|
| Restore only machines and faults, and boot the nodes at new cycles | The regulators lose their state, so the exercise would begin with a transient that it did not have |
| Restore all but the archives' disks | An archive's memory would contradict its disk, and the replay would have another digest |
| **Restore everything, and keep the ended run whole beside it** | Chosen. The new run is exactly the old one up to the snapshot, so its replay and its verdict need no exception. The list of records adds those of ended runs under a suffix |

The cost is one history for each return, until the user deletes it. On several hosts a return would also have to be an entry of the log, and every host would need the snapshot. That was not built.

## A live backup without a stored checkpoint

The first design stored a checkpoint, and so a second copy of every record on the plant's disk.

| Option | Why not |
|---|---|
| Refuse the backup if that copy does not fit | A plant whose disk is half full of records could never be backed up while it runs |
| Hard links to the records | Impossible for an archive on its own volume |
| Write the backup while the disks are read | A crash of a node waits for that reading, and so would wait for the backup's disk |
| **Read the records a second time, and keep those that are deleted meanwhile in memory** | Chosen for one machine: `LiveContentStore`. Several hosts have the copy anyway, for their periodic checkpoints |

The options that lost fail a requirement, so they were not built.

## Snapshots of another build

| Option | Why not |
|---|---|
| Migrate each section | Every change of a node's memory would need a migration, for ever |
| Start from the snapshot's disks | It has all data, but neither the faults nor the machines' state. It is the fallback |
| **Compute the run again from its inputs, and compare its setpoints and records with the snapshot's disks** | Chosen. It reads only the list of files, the acknowledgements and the events |

A snapshot now stores `replay.toml` as `events.toml`. Release 0.4.0 has the same text at the end of the section `simulation`, where the migration finds it by its sizes.

## What failed

A stored scenario does not say whether its run began on used disks: the parser derives that from `initial_state`. The same omission made the second run of a replicated plant start on new disks.
Twelve of the ported tests found it at once.
