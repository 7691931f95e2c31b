# The replicated log, and the handover of a station

## The problem

`host` recomputed a lost station from 0 ms, so a late loss doubled a run in `inprocess`, and one slow host made a cascade 2.5 times as
long. `up --placement` restarted the plant. Both had their own rules for who runs a station. Checkpoints allow one mechanism: a
station's state is a checkpoint plus its input log.

## Options for the log

| Option | Result |
|---|---|
| Debian's libraft 0.15 | Not built. Upstream was archived in 2024, its snapshots are buffers in memory, and Raft assumes that a disk never forgets a vote. Debian 12 has no other Raft library for C or C++ |
| The log as the value of the existing register | Not built. Each change costs two phases of two polls and three replaced files, and sends the whole value |
| Raft of our own, beside the register | Not built. It would repeat the election, the identity of a plant and the rules for old disks, which the register has and which were hard to get right (`host-agreement.md`) |
| **The register hands out epochs; a log for each station takes them as ballots** | Chosen. The log needs no election, and no timer for safety |

A replica adopts any higher promise and any greater log, from any host, in one step and one record. So entries need no epoch of their own,
and catch-up, election and repair are the same merge. A large log [arrives in parts](bugs/large-log-blocks-returning-host.md), which the replica collects in memory before that step.

Each host truncates only behind a checkpoint that it has itself, and joins a truncated log only once it has one. My first draft truncated when
a majority had the checkpoint. That needs a count of holders, which an emptied disk silently makes wrong.

## Lost disks

My first rule was the register's: a booted host reads enough others to meet every quorum. With five hosts that is not enough. A host can acknowledge
an entry, lose its disk, and read three hosts that get the entry only afterwards; the leader still counts its old acknowledgement. So it must also
read the leader. The leader's own disk is part of each commit for the same reason, so that the leader has every committed entry even after its own restart.
That costs the option to commit past a slow disk on the leader.

`spec/handover.pml` has two epochs, one entry and one lost disk. It does not model the leader's restart, truncation, or the timeout after which stored disks are trusted.

| Variant | Hosts | States | Result |
|---|---|---|---|
| As built | 3 | 18,002 | Holds |
| As built | 5 | 5,392,539 | Holds |
| Votes before it catches up; acknowledges an ended epoch; the new leader keeps its own log | 3 | Under 10,000 each | Each loses a committed entry |
| Catches up without the leader | 5 | 2,004,958 | Loses one |
| Counts promises without a second poll | 5 | 7,376,191 | Loses one |

I wrote the model after the code, not before. It found nothing new, but shows that the two rules for five hosts are needed.
`replicated_log_test` runs the class itself through 1,500 seeds of 40 faults each, with truncation.

`spec/horizon.pml` is the layer above, for `up`: three replicas, three cycles and one failover. It holds in 755,055 states, and fails without any one of six rules.
It too followed the code, and found no defect.

**A wrong guess:** that a checksum over the log's entries makes the register's rules for diverged values unnecessary, so I deleted them. After a rollback
of a majority, one host of the lost branch can have the higher version. The running majority then adopted its state, found their own logs diverged,
and exited. The fault tests of `up` showed it. Each value now has the checksums of its 256 predecessors, so the minority is refused before any log is opened.

## Commit latency

`log_benchmark`, with three hosts in one process on loopback and one shared disk, on 32 cores with a load average of 180:

| Entries a second | p50 of three runs | p99 |
|---|---|---|
| 200 | 0.9, 1.2, 2.0 ms | 19, 24, 35 ms |
| 1,000 | 1.1, 1.2, 5.3 ms | 8, 36, 80 ms |

The tails are those of an overloaded machine, and prove nothing about the target of 15 ms. This kernel has no `netem`, so no round trip was added. By design a commit takes one
round trip and one `fdatasync`, after up to one more that is in progress on each side. The file grows in zeros, so that a sync skips the file system's journal; I did not measure that by itself.

## `host`

- **Grid exchanges are not in the log.** Every execution computes the same ones, so they need no sync, and a commit in each 20 ms of plant time would be on a cascade's critical
  path. After a restart of all hosts, one station can be at an earlier checkpoint than another and need its exchanges, so each checkpoint has its station's own.
- **One standby copies a checkpoint, not a majority.** The log of `host` is never truncated, so a missing checkpoint costs only time. With 16 hosts a majority would be 8 copies of each history.
- **The rest of a moved station ran in one process** at first, because that is faster, and the first table below has that gain. It now keeps its runtime and gets its racks back, as the main job demands.
  Catching up in one process and then moving the nodes would save at most one checkpoint interval, 2.5% of the run, so it was not built. One later run of each case gave 78.2 s, +6.6% and +5.9% for 4 units in `lockstep`, and 173.4 s, +1.8% and +1.4% for 40 in `inprocess`.

`benchmarks/cluster/handover_trial.py`: three stations and a spare host with 2 cores each, 200 plant seconds, on an idle AMD EPYC. The three cases of a row ran at the same time.
Each run passed with the digest of the undisturbed one.

| Runtime, units | Undisturbed | Loss at 85% | A third of the speed | The slow host was left at |
|---|---|---|---|---|
| `inprocess`, 10 | 55.0 s | +4.5% | +6.4% | 4.8 s of plant time |
| | 52.9 s | +4.2% | +3.2% | 3.8 s |
| | 55.0 s | +5.1% | +4.5% | 4.5 s |
| `lockstep`, 4 | 103.7 s | −0.4% | −0.7% | 2.9 s |
| | 102.0 s | +0.5% | +0.7% | 3.4 s |
| | 102.3 s | +1.9% | −0.1% | 1.8 s |

The undisturbed runs include their checkpoints, whose cost I did not measure separately. A loss costs about 1.1 s until the new epoch, and then up to one interval.

With four stations of one unit, the private memory of the host's process stayed at 2.9 MB over 520 plant seconds. Before, it grew from 3 to 14 MB.
The mission of 40 units with two racks, one with an archive, lost its simulator's host in the dump. A rack continued from 3,328 ms to the digest of one machine.

## Racks

| Option | Result |
|---|---|
| Ask each rack for its nodes' state and files at each checkpoint | Not built. No checkpoint is possible while a rack is absent, and a replica of `up` needs those nodes anyway |
| **The simulator repeats each step of a rack in a copy of the node** | Chosen. A rack gets the copy's state and files whenever it joins |

This also deleted the reports of a rack's disk, the repetition of its crashes, and the copy of its archive at the end. A rack's power loss no longer makes a replay differ.
It costs a second execution of those steps and a second copy of those files, and a real error of a rack's disk must end that host, because the copy did not meet it.
