# What the hosts agree on, and how

## Problem

A recomputation needs every unscripted event of the lost station, and exactly one host must own the station afterwards.
A running plant on several machines needs the same for its run number and owner. Hosts may return with an empty or old disk.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A Raft or Multi-Paxos log | It needs a leader, log repair and compaction. Both users want only the newest state, which is a few kilobytes. |
| Each station's host replicates its own log, and a view change fixes its end | Two protocols, and the view change is a consensus anyway |
| One compare-and-swap register, with single-decree Paxos for each version | Chosen. "Agree on the end of the log" is then the same write that changes the owner. |

Every message holds the sender's whole state, and receiving is a merge by maximum. So requests, replies, catching up and
spreading a decision are one message type, and repetition and order cannot matter. A decision costs four round trips and
three syncs, which is irrelevant for something that happens twice in an undisturbed run.

With an even number of hosts, the half with station 1's host is the quorum. A plain majority would have stopped a simulator
with one rack host whenever that rack failed, which worked before.

## Lost disks

The rules are those of the setpoint bindings: a booted host merges enough other states before it votes, and votes count only
if each is repeated in the same incarnation. The strict catch-up needs both others of three hosts. It would block after a power
loss of all with one machine destroyed, although a majority has its disks. A host with stored state therefore settles for a
quorum that includes itself after the failure timeout. An old disk is thus safe unless the hosts that know better are absent
too.

## What the simulation found

Three to five hosts, 1,000 seeds for each kind of disk, with up to 30% of the messages lost, late and repeated.

- The first schedule was so hostile that 1,500 runs decided only 470 to 1,274 versions. The test now requires five for each run.
- On that schedule, without the catch-up, seed 0 gave a version two values; counting the votes of hosts that had not caught
  up, seed 757 did.
- No seed failed without the repeated vote. Its counterexample needs five hosts and one exact order, so a directed test pins it.
- The backoff after a lost ballot was first 50 to 400 ms. In the simulation of whole runs, 2 of 6,000 seeds then made no
  decision in 120 s: on six hosts with lossy links, four or five proposers kept cancelling each other. With a backoff that
  doubles, none of the 6,000 does.
