# Racks on their own machines

## Problem

With each rack on its own machine the mission took about 200 s: three round trips to every rack in each cycle, each
through two I/O threads, and one thread on a rack's host. The target was 1.3 round trips and a quarter of the time.

## Design

Each worker of the simulator has a dedicated connection to each node host, and a thread there. It sends a batch's remote
steps to all their hosts, runs the local ones, and then collects. Commands such as a crash take another connection, so the
first batch after one waits for its confirmation. Each connection is one zstd stream: with fewer messages, that took the
mission from 197 MB to 139 MB for each rack (the two were not measured apart).

## Round trips

The first 500 ms of the mission and its warm-up, five hosts on a loaded machine, eight workers,
`timing.background_poll_us = 1875`; one run each, all with the same digest.

| A worker's rule | Round trips to one rack |
|---|---|
| Run whatever is ready | 1,441 |
| Other roles before controllers | 1,200 |
| The same, and no paired steps (**chosen**) | 733 |
| Wait up to 3 ms for all its controllers, with paired steps | 781 |
| Wait, and no paired steps | 674 |

Units that run whenever they are ready drift apart, and each part then pays a round trip. Waiting gathers them best, but it
needs a timer against deadlock, and on separate machines it was no faster (7.2 s against 6.7 s for 600 ms). Together with the chosen rule,
paired steps also hung a test; [unit-scheduling.md](unit-scheduling.md) has the cause and the fix.

## Time

The whole mission on two sets of five AMD EPYC virtual machines with 8 cores, joined by software tunnels with an MTU of
1,500 and shortest round trips of 1.0 to 2.4 ms. The old program is commit f4528c2 with its background poll of 350 µs.
Every run passed.

| Set | Runs in their order, in s |
|---|---|
| 1 | old 207, new 98, old 214 |
| 2 | new 91, old 167, new 87 |

The new runs made 11,833 to 12,314 round trips to a rack for 10,000 cycles, warm-up included. The first two used Reno, and
the third the system's BBR. **The round trips meet the target; the time, 1.8 to 2.2 times as fast, misses it.**

In a 600 ms run the simulator's cores were about half idle and the racks' 68 to 93%. With 2, 4, 6 and 8 workers that run
took 12.4, 9.1, 7.9 and 9.0 s. That suggests about 3 ms of a worker's own work in each cycle, followed by about 5 ms in
which 32 requests and replies pass the tunnels, whose cost is for each packet. Neither part was profiled. These did not help,
in runs of 600 ms that otherwise varied from 6.7 to 10.0 s:

| Change | Time in s |
|---|---|
| Reno instead of BBR, whose pacing was suspected | 7.6 and 7.4 against 6.9 and 7.2; a first pair had suggested the opposite, 8.1 against 10.0 |
| No pinning on the racks | 9.0 against 8.1 |
| Leaving the two cores that serve the virtual network free | 7.9 against 6.7 |
| Running most bridges during the controllers' round trip | 7.2 and 7.8 against 7.6 and 7.4 |

Untried: an executor call that returns before the reply, so that one half of a worker's units computes while the other half
is on the network; and sending the samples, which all four racks get, as differences from the previous cycle.
