# Waking 724 processes each millisecond

## Problem

A node's step takes about a microsecond, and getting to its process and back takes ten times that or more.

`lockstep-speed.md` has the later design, which sends fewer datagrams and drops `SCHED_BATCH`.

## Options

`activation_benchmark`: one worker and 24 empty nodes in three windows, which is one core's share. The figures are
µs for each step, as minimum / median of 31 interleaved repetitions. All machines are AMD EPYC virtual machines.

| Mechanism | 32 cores, shared | 2 cores, idle | Another 2 cores, idle |
|---|---|---|---|
| UDP, not pinned | 27.8 / 36.1 | 16.8 / 19.7 | 20.7 / 26.5 |
| + nodes pinned to the worker's core | 17.8 / 22.1 | 16.4 / 18.5 | 18.0 / 25.3 |
| **+ `SCHED_BATCH`** | 15.3 / 20.3 | 15.0 / 17.7 | 18.0 / 24.9 |
| that with `sendmmsg` and `recvmmsg` | 18.2 / 20.0 | 15.3 / 17.6 | 18.7 / 24.7 |
| and with connected node sockets | 15.3 / 19.4 | 14.8 / 17.0 | 18.9 / 23.4 |
| io_uring in the worker | 20.8 / 22.7 | 16.6 / 19.2 | 19.1 / 26.7 |
| io_uring in the nodes too | 18.9 / 25.7 | 18.2 / 21.2 | 24.0 / 29.1 |
| One datagram passed from node to node | 12.8 / 16.2 | 11.9 / 13.9 | 13.4 / 19.1 |
| Futex, not pinned | 23.0 / 29.0 | 8.8 / 11.0 | 9.8 / 15.2 |
| + pinned | 6.4 / 7.9 | 5.7 / 7.4 | 7.5 / 10.2 |
| + `SCHED_BATCH` | 5.5 / 7.0 | 4.8 / 6.0 | 6.5 / 8.8 |
| that with each node waking the next | 6.1 / 7.8 | 5.5 / 7.1 | 7.4 / 9.6 |
| **that with one `FUTEX_WAKE_BITSET` for the window** | 4.4 / 6.5 | 4.4 / 5.7 | 4.9 / 8.0 |

- We expected batched system calls and io_uring to help. They do not: the time is in the loopback path and the context
  switch, of which there are already only 1.24 for each step.
- We expected chained futex wake-ups to be best. One bitset wake-up saves each node a system call, and 17 to 20%.
- Connected sockets gain about 4%, but the kernel would then drop foreign datagrams without counting them.
- The chained datagram gains about 21%. It stays in the benchmark, because each node would carry its neighbours' inputs
  and outputs, and a killed node would take the finished steps of others with it.

`executor_benchmark` runs the real executors with 724 empty nodes. On 6 of 8 idle cores it alternated with a bare
program that has the same processes and windows but no encoding, supervision or fragmentation (ms per cycle):

| | Executor | Bare |
|---|---|---|
| UDP | 4.11, 3.91, 4.16 | 3.2, 3.7, 3.8 |
| Shared memory | 1.23, 1.50, 1.74 | 1.02, 1.37, 1.85 |

With real nodes (76 processes on 3 cores, shared memory) two thirds of the node processes' samples are in the kernel.
The mailbox loop has 7%, probably its first touch of two pages; packing them into one was not tried.

## Start-up

One fork server needed 0.48 to 1.19 s from the first fork to the end of the first cycle on the shared machine, where it
spent about 0.4 s in `fork`. Eight servers need 0.11 to 0.12 s on 8 idle cores; the two were not timed on the same
machine. There, creating 724 directories and 160 synced stores takes 0.12 to 0.21 s, and teardown 0.08 to 0.09 s.

## A stop in the middle of a step

A replay can pause a node only between steps, but `kill -STOP` lands anywhere, and the node's memory may already have
changed. So the supervisor continues the node, takes its reply and stops it again. A handler in the node counts SIGCONT
from other senders, so that a user's `kill -CONT` in that interval is not undone. If it coincides with the supervisor's
own signals it can still be missed, and has to be sent again.
