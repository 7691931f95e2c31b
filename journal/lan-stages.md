# Two threads for each LAN, and the critical path of one process

The split has been removed; see [the last section](#why-the-split-was-removed).

## Problem

In one process each LAN's thread was 75% busy, and the unit workers about 50%. [Tuning](lan-fast-path.md) removed only a
fifth of a LAN's instructions.

## Options

| Option | Assessment |
|---|---|
| Move a unit's node uplinks and switch to its worker | It moves an estimated third of the instructions, and spreads faults, taps and counters over all workers. Not built |
| One thread for the up ports and one for the down ports | Chosen. No frame returns from a down port to an up port, and the profile divided evenly |

Each `LanStage` has its own queues, meters and frames, and the two share the routes and the counters. The up stage hands
over 48 bytes for each frame that turns down, and publishes its oldest frame as a watermark. An unsplit LAN is one stage
with both directions, so one core pays nothing. A plant is split from 30 units, a limit that was not tuned, if there are
enough cores: 15 for 40 units. `lockstep` is not split, because its trackers need announcements from the sending side.

## Result

Whole missions with `--runtime inprocess`, five alternating runs on an idle 32-core AMD EPYC virtual machine. All rows but
the first use one build, with timing probes in LAN A. The digest and the report's network section equal those of one thread.

| Variant | Median, s | Range, s |
|---|---|---|
| Release 0.1.0 | 3.53 | 3.30 to 3.83 |
| None of the three changes below | 3.44 | 3.00 to 3.64 |
| All three | 2.88 | 2.57 to 3.14 |
| All but the split | 2.99 | 2.74 to 3.35 |
| All but the history's flush thread | 3.15 | 2.79 to 3.18 |
| All but a longer spin, as adopted | 2.96 | 2.64 to 3.11 |
| All three, and 10 unit workers instead of 8 | 2.83 | 2.62 to 2.96 |

In the median runs, a whole LAN needed 171 µs per steady cycle and 211 µs during the dump, and the up stage 71 and 158 µs.
On another machine the down stage needed about as much as the up stage in steady cycles, and less during the dump.

The guess that halving the LAN would shorten the run by a fifth was wrong: the split's own gain is within the noise. Nodes
run at most 400 µs of plant time ahead, which is about 60 µs of wall time, so each longer stall of any worker stops the whole
plant, and the stalls add up. To find them, the LAN logged which worker it waited for, and that worker's profile samples
from those intervals were counted. History blocks were the largest single cause, so a flush thread now writes them. It made
no difference over shared memory (5.37 against 5.36 s).

## What failed

- **A longer spin**, of 100 µs per worker instead of 400 µs. In one run with 25 workers, the LAN's time outside its sweeps
  rose from 30 to over 500 µs per cycle and stayed there, presumably to wake sleepers. The longer spin gained nothing
  measurable on an idle machine (5.28 against 5.37 s over shared memory), and beside another busy program it made
  `lockstep` 1.5 to 1.9 times slower. Spinning for 3 ms while `getrusage` showed no preemption had one run of 11.5 s
  beside one of 1.9 s.
- **Before the split**, pinning, windows of 80 and 180 µs, batches of 4 and 10 unit workers gained nothing, and 20 unit
  workers were slower.

## What remains

The goal of 2.5 s was missed. About 0.5 s is start-up and checking, and the plant waited 0.16 s for an archive at the end of
the dump. At a load average of 65, 100 ms of the mission took 4.3 s with the split and the flush thread and 2.3 s without
(one run each), so use `--jobs 1` on an overloaded machine.

## Why the split was removed

Commit f4528c2 holds the split. The engine that replaced that commit's schedules whole units ahead of the LANs. With
processes, the LANs are therefore off the critical path. In one process the mission takes 2.4 to 2.7 s without the split,
against 2.5 to 2.9 s with it in the old engine. So each LAN is one `Lan` on one thread again, without counters for each
direction, a mutex for the taps or a handover of frames.
