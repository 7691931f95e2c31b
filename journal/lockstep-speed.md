# Making lockstep cheaper

## Problem

The mission took 9.8 s over UDP and 6.1 s over shared memory, against goals of 10 and 5 s. Its user time was more than
ten times that of the same nodes in one thread, and we guessed that TLB refills after each context switch were the cause.

The guess was wrong. Much of that user time is workers that spin. With one unit on one core, where nothing spins, the
kernel has 79% of the samples over UDP and 63% over shared memory. A switch to an empty process costs about 5 µs, and so
does each datagram.

All machines are 32-core AMD EPYC virtual machines. Each table comes from one machine.

## Fewer datagrams

A step cost two datagrams. But a sensor rarely receives a frame, and a bridge rarely sends one: its reply carried a firing
command, which on real hardware goes to a gate timer. A throwaway program with 36 empty nodes on one core gave:

| µs for each step, 9 interleaved runs | Minimum | Median |
|---|---|---|
| A datagram each way | 16.3 | 20.7 |
| that with connected sockets | 16.9 | 19.6 |
| **Futex wake-up, and datagrams only for frames** (1.3 for each step) | 12.5 | 15.6 |
| that with the datagram as the wake-up where there is one | 12.1 | 16.0 |
| that with one broadcast for a unit's bridges, and one for its controllers | 10.6 | 13.5 |
| Futex only | 5.1 | 7.2 |
| that with a worker that yields instead of sleeping | 4.4 | 5.5 |

Broadcast was not adopted: nodes would share a port, and would receive frames that a fault had withheld from them.
The yield was adopted and removed again, because it gained nothing with real nodes.

The mailbox also simplified retransmission. It says how much of a message has arrived, so there are no acknowledgements.
A payload that came over both LANs is sent once; that was not timed by itself.

## Placement and windows

Nodes were dealt round the workers one by one, so eight cores fetched the same commands for a unit's eight bridges. A
unit's nodes of one role now share a worker, and the groups are dealt in the order of their phase in the cycle.

| First 3,500 ms of the mission, the two quiet runs of three | UDP | Shared memory |
|---|---|---|
| Before | 4.33, 4.22 s | 2.99, 2.89 s |
| New transport, nodes dealt one by one | 3.78, 3.48 s | 2.64, 2.65 s |
| + groups of 3 sensors, 4 controllers and 4 bridges | 3.71, 3.36 s | 2.36, 2.36 s |
| that without prefetching the payloads (so the prefetch was removed) | 3.35, 3.35 s | |
| that with all futex words in one page | | 2.52, 2.40 s |

On another machine, publishing each group's results at once, with LAN windows of 100 instead of 50 µs, took shared memory
from 2.56, 2.54 and 2.44 s to 2.56, 2.39 and 2.24 s.

| Whole mission, three alternating runs | UDP | Shared memory |
|---|---|---|
| 73cae10 | 9.50, 10.08, 9.19 s | 5.77, 5.68, 5.65 s |
| Groups of 3, 4 and 4, spinning up to 3 ms | 8.34, 8.92, 7.58 s | 5.07, 5.56, 4.77 s |
| **Whole roles**, spinning up to 3 ms | 8.10, 7.77, 7.11 s | 4.86, 4.89, 4.73 s |
| Whole roles, spinning up to 0.4 ms | | 4.70, 4.83, 4.59 s |
| 720 empty processes on 30 cores | 4.7, 7.8, 6.6 s | 2.4, 3.5, 3.3 s |

The later rows also have the cheaper nodes, LANs and checker of that time, and nodes that boot while the simulator is
constructed. Nothing measurable came from one worker for both archives, fewer idle cores, 200 µs windows, a higher weight
for sensors, or a segment of 128 cycles instead of 16.

## The pages of a step

In 3 ms a controller touches 22 pages of the program's code, 5 of heap and 4 of stack. This host's speed drifts by 20%
within seconds, so two plants ran at the same time on one core, and we compared their CPU times (12 pairs, one unit,
shared memory).

| Variant | CPU time, relative | Range |
|---|---|---|
| The same program | 0.998 | 0.993 to 1.015 |
| Linked at a fixed address | 0.999 | 0.985 to 1.011 |
| Stack next to the heap | 0.993 | 0.987 to 1.018 |
| Code and constants on huge pages | 1.022 | 0.982 to 1.047 |
| Both | 0.979 | 0.958 to 0.993 |
| Prefetching stack, mailbox and node straight after the system call | 0.990 | 0.982 to 1.013 |
| Without restartable sequences | 0.992 | 0.975 to 1.004 |
| A worker that sleeps instead of yielding | 1.004 | 0.996 to 1.018 |

None of the first six is worth its code. With 10 units on the core, "both" gave 0.981. Static linking was not tried,
because Debian has no static form of five of the libraries. The nodes' inline system calls were not timed by themselves.

## Sharing cores with other programs

Under `SCHED_BATCH` a woken thread never preempts, so one busy program on one core cost the whole plant a time slice at
each hand-over. That policy was chosen when each datagram woke a node. With one wake-up for a batch it gains nothing.

| 6 units on 4 cores, 300 ms, two runs | Alone | A busy loop on one core | On each core |
|---|---|---|---|
| `SCHED_BATCH` | 0.39, 0.49 s | 3.77, 3.70 s | 7.54, 6.99 s |
| that with a 100 µs slice | 0.45, 0.43 s | 3.87, 2.04 s | 7.27, 7.04 s |
| `SCHED_OTHER` | 0.51, 0.41 s | 0.58, 0.88 s | 2.24, 1.62 s |
| **that with a 100 µs slice** | 0.52, 0.42 s | 0.79, 0.56 s | 1.47, 1.66 s |

At full size the gain is smaller, and long spinning takes much of it back, probably because it uses up the fair share.

| `mission_benchmark.py contention` | Alone | 4 busy cores | 32 busy cores |
|---|---|---|---|
| 73cae10, one run | 0.94 s | 9.67 s | 10.10 s |
| Spinning up to 0.4 ms | 0.84 to 0.88 s | 2.68 to 2.96 s | 7.18 to 7.63 s |
| Spinning up to 3 ms | 0.80 to 1.17 s | 5.14 to 5.59 s | 11.26 to 11.69 s |
