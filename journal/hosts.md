# Lockstep across machines

Cluster figures are from one 8-core and four 2-core virtual machines joined by tunnels with an MTU of 1,500.

## Channel

This channel was replaced by TLS; see [host-channel.md](host-channel.md).

TCP with TLS would give reliable messages, but `realtime` needs datagrams that are dropped rather than delayed, and the
clock offset needs timestamps that no retransmission distorts. So one UDP port carries both, under one session key. The
session and the sliding window do no I/O, and their tests use a simulated network. TCP was not measured.

The first design ended a session after a silence. A pause of the simulator's own machine would then have crashed all
four racks at once. Accepting any new handshake instead lets a replayed hello end a live session. So silence counts only
while the observer runs, only the simulator acts on it, and a new hello is accepted only from a peer that is silent.

There is no congestion control: the window is 64 datagrams, and each rack has one request outstanding.

## Batch size

The first 500 ms of the mission and its warm-up, for one rack of 40 controllers:

| Direction | Messages | Encoded | After zstd level 1 |
|---|---|---|---|
| To the rack | 2,200 | 81.1 MB | 11.9 MB |
| From the rack | 2,159 | 12.8 MB | 5.1 MB |

That is 4 datagrams for each request instead of 27, from one library call, so no scheme to send each frame once for both
LANs was written. With four racks that run took 13.8 s. With 2% each of loss, duplication and 10 ms reordering on every
machine it took 25.5 s, with about 450 retransmissions to each rack instead of about 30, and gave the same digest.

## What a silent host means

Treating a paused or partitioned host as a `pause` of its nodes looks natural, but nobody knows whether the step in
flight ran, and a replay must. Waiting for the answer is not bounded. A `crash` is exact whatever happened: when the host
returns it kills those nodes and rolls their disks back to the crash instants. The price is a restart in place of a
resumption; the slowest rejoin in the cluster run was 11 cycles.

A real power loss also loses the undo records. Syncing them would double the syncs of every run to make one rare replay
exact, so that case is documented instead. The cluster run had one such loss, and its replay happened to match.

At first any error on a rack's host was sent to the simulator and ended the run. A machine that shuts down in order kills
the fork server and the nodes before it goes silent, which would have stopped the plant, or left those nodes dead for
good. Now only a node's own defect or a failed start ends the run.

## Time for the mission with four remote racks

| Simulator | Cores of a rack | Shortest round trips | Faults | Wall time |
|---|---|---|---|---|
| Sequential, `--jobs 5` | 2 | 1.2 to 1.7 ms | One on each rack | 199 s |
| Concurrent, default options | 8 | 1.8 to 3.2 ms | One power loss, empty disk | 258 s |

These are single runs on different machines, so they do not compare the simulators. In the second, the rack failed at
1,598 ms, the others waited 1,002 ms, no cycle was missed and the verdict was `pass`. Unit 21 was beyond the premise for
123 ms, because the mission isolates another of its controllers at that time. The replay gave the same digest.
