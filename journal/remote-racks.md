# Racks on their own machines

## Problem

With each rack on its own machine the mission took about 200 s: three round trips to every rack in each cycle, each
through two I/O threads, and one thread on a rack's host. The target was 1.3 round trips and a quarter of the time.

## First design: one batch at a time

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

## The roofline

The rest of this entry is from five such machines on one afternoon. Controllers need a bridge's witness of their previous
commands, so a cycle cannot take less than one round trip to the slowest of four racks. Sending peer states from rack to
rack would not change that. A throwaway program measured this round trip over plain TCP, for half a second in each cell;
the figures are means in ms.

| Racks | Connections to each | Bytes each way | BBR | BBR, spinning | Reno | Reno, spinning |
|---|---|---|---|---|---|---|
| 1 | 1 | 100 | 2.9 | 2.3 | 3.0 | 1.9 |
| 4 | 1 | 100 | 3.4 | 3.1 | 2.6 | 2.8 |
| 4 | 1 | 5,000 | 3.1 | 2.9 | 3.1 | 2.9 |
| 4 | 1 | 10,000 | 3.9 | 3.3 | 3.5 | 3.0 |
| 4 | 4 | 2,500 | 3.1 | 3.0 | 3.0 | 3.0 |
| 4 | 7 | 1,300 | 3.1 | 3.3 | 3.0 | 3.4 |
| 4 | 7 | 2,000 | 3.3 | 3.7 | 3.0 | 3.5 |

So the "round trip of 1.4 ms" in the report is a minimum that traffic never sees. **The limit is about 3.1 ms a cycle, or
31 s**, and a plant of one unit confirmed it with 3.1 to 3.5 ms. One connection for each rack gains nothing over one for
each worker, so the hand-over to a sending thread was not built. The tunnel's single thread took 26 µs for each packet, which
was 3.2 ms of each cycle on the simulator's machine.

## Second design: overlap

`RemoteScheduler` keeps one batch of each worker on the network. After a reply it runs the one bridge of each unit whose
witness is due, and sends the next batch. The other seven bridges, the physics and the sensors of the cycle after next run
during that round trip; the physics' cycle of slack allows it, so steps are not paired. Dividing a worker's units in two
halves, the earlier idea, would double the packets and leave each half's own work in series with its round trip.

Controllers wait for the others of their cycle number, unless the LANs are waiting for them or frames are not predicted.
That needs no timer, and gives 1.03 round trips a cycle. Gathering whatever is ready would not do: the end of a segment
divides the units by phase, and the halves would then stay a cycle apart and use up the slack.

`DeltaCodec` replaced the zstd stream. A request fell from 325 to 170 bytes, of which about 125 are sensor noise and
checksums, so a worker's batch is one packet and needs no acknowledgement of its own. The three peer states cost nothing,
because the rack's previous reply had an equal one. Its first version was worse than zstd (450 bytes), because requests and
replies of a node shared one history. Recomputing the checksums on the rack would save 40 bytes; they travel instead.

Other programs on the physical machines dominate these measurements. The same run took 5.5 s while the simulator's machine
had no steal time, and 8.9 s with 4 s of it; one whole mission took 90 s with 82 s. Each row therefore compares runs that
were made in turn. Times are `wall_s` for the first 700 ms and the warm-up, unless a row says otherwise.

| Change | With it, s | Without it, s | Kept |
|---|---|---|---|
| Overlap, with eight workers (1,000 ms) | 11.8 | 11.0 | Yes |
| Two idle cores, with overlap | 7.0, 7.2, 6.8, 8.2 | 10.4, 8.3, 9.1, 9.7 | Yes |
| One idle core instead of two | 6.4, 8.1, 7.5 | 7.2, 6.8, 8.2 | No |
| Four workers instead of six | 5.7, 5.5, 5.1 | 5.3, 4.9, 5.5 | No |
| The idle cores are not those of the virtual network's interrupts | 8.2, 5.6, 7.7 | 8.1, 5.5, 8.9 | No rule |
| Workers not pinned | 13.3, 7.1, 11.2 | 8.1, 5.5, 8.9 | No |
| `DeltaCodec` | 8.1, 5.5, 8.9 | 9.4, 6.8, 9.5 | Yes |
| Workers spin for a whole round trip instead of 2 ms | 5.3, 4.9, 5.5, 5.0 | 5.3, 5.0, 5.5, 5.3 | Yes |
| The racks' threads spin | 5.4, 4.8, 5.4 | 5.3, 4.9, 5.5 | No |
| `SCHED_IDLE` loops keep the simulator's idle cores from halting | 5.5, 6.0, 6.0 | 5.3, 4.9, 5.5 | No |
| The same on all machines | 6.5, 7.0, 7.2 | 5.3, 4.9, 5.5 | No |
| Reno (400 ms) | 4.0, 4.0, 3.8 | 3.7, 4.2, 4.5 | No |

**Overlap alone gained nothing**, which we had not expected. With a worker on every core, each packet waited for a time slice
before the tunnel's threads could run. Idle cores without overlap were measured only in the first design, above, where they
gained 12%. Keeping cores busy loses because the virtual machine's own network threads then lack a physical core: its steal
time rose from 0.1 to 1.7 s.

In a quiet run the medians are now 0.22 ms to send four requests, 3.4 ms from the start of that to the last output
(of which a rack works 0.35), and 0.3 to 0.5 ms for the witnesses. With the tails a cycle takes about 4.4 ms.

Seven workers were tried again at commit 5580f89, on a machine whose six were 80% busy. For 1,400 ms they took 7.7, 8.7, 9.7,
8.2 and 8.2 s, and six took 7.3, 8.9, 8.8, 7.5 and 8.2 s.

## Result

The whole mission, from the start of the last host to the last exit. Every run passed. Each new one made 10,308 round trips to a
rack in 10,128 cycles, sent it 76 MB, and had the digest of one machine. The old program is commit f4528c2.

| Machines | Commit | Runs in their order, in s |
|---|---|---|
| Those of the tables above | About 2402ce2 | new 47.2, old 247.8 |
| Group 1 | 5580f89 | new 47.3, old 157.0, new 48.4 |
| Group 1 | fdb4379 | new 42.9, old 141.0, new 43.0, old 138.8, new 42.1, old 167.0 |
| Group 2, up to 35 s of steal time on a machine | fdb4379 | new 54.6, 55.6, 54.4 |
| Group 3, up to 12 s | fdb4379 | new 49.1, 50.2, 48.7 |
| Group 4, up to 6 s | fdb4379 | new 37.4, 38.2, 43.9 |

**The round trips meet their target, and so does the time of 50 s in 8 of the 12 final runs. The factor of 4 is missed: it is
3.3**, because the old program took 141 s instead of 200 on group 1, whose round trips were short. The best run is 20% above the roofline that was
measured on the first machines. What remains is the tail of the round trips, and on a slow machine the sensors' and bridges' own wake-ups.

## Faults of racks at 73cae10

These faults were measured with the simulator and 564 nodes on a virtual machine with 8 cores (`--jobs 5`) and each
of the four racks on one with 2 cores. They are AMD EPYC machines whose speeds vary by up to a factor of 2, joined by
software tunnels with an MTU of 1,500 and a shortest round trip of 1.2 to 1.7 ms. Each fault lasted 3 s of wall time,
during the dump. These figures are from commit 73cae10.

| Rack | Fault | Down in plant time | The others waited |
|---|---|---|---|
| 1 | Power loss, empty disk | 1,610 to 1,735 ms | 998 ms |
| 2 | All processes frozen | 1,939 to 2,131 ms | 1,003 ms |
| 3 | Partition | 2,278 to 2,399 ms | 1,002 ms |
| 4 | Power loss, disk kept | 2,620 to 2,766 ms | 1,005 ms |

All eight promises held, with no missed cycle, and the slowest rejoin took 11 cycles. The replay in one process gave the
same digest.
