# Emulating a LAN: event heap or port sweep

## Problem

One LAN of the reference plant makes about 6,400 port transmissions per 1 ms cycle, and it is the serial section of
every run. The goal was 10 ns per transmission.

## Options

| Design | Steady, µs per cycle | Dump | Dump and discovery |
|---|---|---|---|
| One event heap, every frame queued | 2,444 | 3,192 | 8,050 |
| Port sweep, first version, same run | 187 | 251 | 782 |

A frame goes up the tree and then down, so the ports form an acyclic graph. The sweep visits each group of ports once per
time window, in topological order. Nothing overtakes a control frame, so its departure is `max(arrival, busy_until)` plus
its duration and it is never stored. The heap, which was not tuned, stays in `tests/network/support` as the reference of a
differential test. The two agreed on 2,000 random networks at the first attempt. The test of independence from the window
size did find a bug: a port that had scheduled a duplicate was not marked as having deferred work.

## Changes to the sweep

The host was shared, and the time of one binary varied by a factor of two. So most changes were judged by Valgrind's
counts. Instructions are those of `Lan::advance` per cycle of the dump benchmark.

| Change | Instructions |
|---|---|
| First version | 1,867k |
| Natural merge sort instead of `std::stable_sort` | 1,544k |
| Forced inlining | 1,519k |
| A path specialised for control frames and for each port group; 32-byte port state; histogram buckets by table | 1,129k |
| The compaction below, now with 8 windows per cycle instead of 3 | 1,134k |
| Inline test for idle port groups | 1,109k |
| Prefetching | 1,120k |

A wrong guess was that the benchmark predicted the program. In the mission on one core of the busy host a transmission took about 110 ns,
because the nodes evict the LAN's state between windows. These are simulated misses of a 1 MB cache per unit and cycle,
for both LANs, in the whole program.

| Change | Misses |
|---|---|
| Before | 516 |
| Control flows numbered first, so that their state is contiguous | 492 |
| Routes shared by the sources of one switch | 450 |
| 16-bit delay histogram beside the port's other counters | 420 |

Prefetching routes and ports lowered the LAN's share of a one-core run from 21.9, 20.2 and 20.5% to 19.8, 18.8 and 19.3%,
in alternating runs. Sharing the routes of plant-wide announcements cut construction from 28 to 12 ms.

## What failed or was not built

- A separate branch for idle ports removed 5% of the instructions. Its fastest dump runs took 104 and 111 µs against 90 and
  116 µs without it, so there was no measurable gain, and it was removed.
- Treating a unit's 8 bridge ports as one would save 28 of 157 transmissions, an estimated 8% of the instructions. It was
  not built: any unicast frame or fault on one bridge splits the group.

## Result

The goal was missed. With a warm cache the fastest runs took 12 to 14 ns per transmission. The remaining 165 instructions
per transmission have no single hot spot: in the disassembly of the down ports, about 50 are departure and counters, 45 to
55 the shaper or the delivery, and the rest route lookup and sorting. [A later entry](lan-speed.md)
continues from here.
