# The speed of a cascade on several machines

## Problem

Five stations on five machines should run at 80% or more of the speed of one. Each station can be one exchange interval
ahead of the slowest, so any longer stall of one stalls all.

All runs used ten virtual machines of 8 cores: first one station on each, then two cascades of five (groups A and B) side
by side, then sometimes one of ten. Times are `wall_s`; "alone" is the range over a group's machines.

## First attempt: a worker on every core

| Mission | A alone | A cascade | B alone | B cascade |
|---|---|---|---|---|
| `lockstep` | 52.8 to 74.7 | 99.9 | 47.2 to 95.7 | 118.3 |
| `inprocess` | 6.6 to 9.2 | 12.2 | 5.9 to 12.6 | 23.8 |
| `lockstep`, first 800 ms | 4.9 to 5.6 | 7.2 | 5.6 to 12.1 | 9.8 |
| The same with `--jobs 7` | 4.6 to 5.7 | 6.5 | 4.7 to 7.3 | 7.6 |

The first row misses the target. Even without its waits, a station took about a fifth longer than alone. The likely cause
is that network threads preempt pinned workers. Seven workers were about as fast alone and faster in a cascade, so a host
of a cascade with 8 or more cores now leaves one idle.

## With an idle core

Each group of three rows ran in this order. The last group ran on other machines and a later build, with default options:
eight workers alone, and seven in a cascade. It is therefore no measure of the idle core's own gain.

| Mission | A alone | A cascade | B alone | B cascade | Ten |
|---|---|---|---|---|---|
| `lockstep`, first 2 s, `--jobs 7` | 7.5 to 12.7 | 13.7 | 11.1 to 18.5 | 20.0 | 21.8 |
| | 9.0 to 12.8 | 14.3 | 9.7 to 19.0 | 20.8 | 22.9 |
| | 9.3 to 13.3 | 12.6 | 10.1 to 18.5 | 19.1 | 17.6 |
| `inprocess`, `--jobs 7` | 4.9 to 7.5 | 9.6 | 5.7 to 11.0 | 15.0 | 13.5 |
| | 5.1 to 7.3 | 8.7 | 5.1 to 9.0 | 10.6 | 12.3 |
| | 5.0 to 6.9 | 10.0 | 5.4 to 7.6 | 11.2 | 13.0 |
| `lockstep` | 61.5 to 99.2 | 70.1 | 52.5 to 81.9 | 69.1 | |
| | 55.4 to 101.7 | 72.4 | 52.5 to 86.5 | 74.0 | |
| | 32.7 to 107.2 | 70.3 | 46.1 to 100.0 | 72.7 | 74.2 |

In the last group a cascade beats its slowest machine alone, which suggests that a single station would gain from an idle
core too, and that this comparison flatters the cascade. With equal workers, in the first group, five stations reach 90
to 105% of their slowest machine alone, and 65 to 89% of their median machine.

`inprocess` reaches only 68 to 84% of its slowest machine. An interval lasts about 13 ms of wall time there, which
absorbs far less jitter. A longer interval was not measured.

## With unit scheduling and TLS

Commit d1adc61 against f4528c2, alternately, on virtual machines of 8 cores. The times are from the start of the last host to
the last exit. 45 more machines ran other tests meanwhile, possibly on the same physical ones.

| Five stations | d1adc61 | f4528c2 | Ratio of the medians |
|---|---|---|---|
| Group 1 | 44.2, 40.9, 40.9 s | 52.8, 49.4, 53.3 s | 1.29 |
| Group 2 | 43.3, 33.0, 36.7 s | 48.4, 44.9, 48.9 s | 1.32 |
| Group 3 | 62.5, 45.5, 50.5 s | 101.9, 79.2, 62.2 s | 1.57 |

The target of 2.2 is missed. Sixteen stations on those machines and one more took 53.4, 55.4 and 50.3 s. Between those runs,
one station alone took 15.4 to 42.4 s, and then 19.9 to 39.5 s on the 15 machines that finished in time. The median is 1.26
times the slowest single run, against a target of 1.25. So most of a cascade's time is that of one station on its slowest
machine.

## What a cascade costs beyond one station

One machine ran the same single station in 2.4 s and in 5.0 s within a minute, with no steal time, so the differences between
machines are mostly their neighbours on the physical cores. The comparisons below were made in turn on the same machines.

At first five stations took 15.5 s for 3.5 s of plant time, and one station with the same seven workers 9.8 to 10.8 s. The
slowest station had waited 0.01 s for exchanges. So the cost was not the exchange, the agreement or the physics (under 0.3% of
a profile), and no pairs or predictions are lost at an exchange. We found two causes.

**Inherited memory.** These kernels run DAMON, which samples pages and visits every process that maps one. It took 2 s of
CPU in a single run and 5 s in a cascade. The hosts compared their executables by keeping a copy in a string, which all 724
nodes inherited, and later the freed heap that had held it.

**Packets.** Each one wakes two kernel threads and the tunnel, which preempt a worker about half of the time. A single station
was 6% slower (mean of 18 pairs of runs, which scatter widely) beside an otherwise idle cascade of five that made the same
traffic. Each of sixteen hosts sent 1,700 packets a second.

| Change | Stations, plant time | With it, s | Without it, s | Kept |
|---|---|---|---|---|
| A checksum of the executable (DAMON 2.7 s instead of 5.2) | 5, 3.5 s | 14.6, 15.4 | 15.7 | Yes |
| `malloc_trim` before the forks (5.7 MB instead of 9.9) | 2, 2.5 s | 7.8, 7.8, 7.1, 8.0, 7.6 | 6.4, 8.2, 7.7, 8.5, 8.1 | Yes |
| The same on two other machines | 2, 2.5 s | 10.9, 9.4, 9.7, 8.3, 7.6 | 9.7, 9.6, 9.8, 9.4, 8.1 | |
| Exchanges and statuses as datagrams, which also serve as heartbeats (900 packets a second) | 16, 2.5 s | 11.1, 11.1, 11.0 | 11.7, 11.6, 11.8 | Yes |
| Eight workers instead of seven | 5, 3.5 s | 22.7, 31.8 | 15.5, 19.8 | No |
| Six workers | 16, 2.5 s | 22.1, 11.7, 12.7 | 11.1, 11.1, 11.0 | No |
| The host's own threads pinned to the idle core | 16, 2.5 s | 11.2, 16.3 | 10.7, 13.3 | No |

A lost datagram would stall all stations until the next status, up to 100 ms later. Each therefore repeats the preceding
exchange, which its receiver needs only then. Requests for missing data stay on TCP, and so does everything between two hosts
that have not yet received each other's datagrams.

With units divided between workers ([divided-units.md](divided-units.md)), five stations took 7.3, 6.7 and 7.7 s for 2 s of plant
time, and one station with default options on the slowest machine 7.1, 6.8 and 7.4 s. The same cascade was then no faster with any of these:

| Change | With it, s | Without it, s |
|---|---|---|
| Eight workers | 8.4, 7.7, 8.9 | 7.3, 6.7, 7.7 |
| No pairs, for more slack | 8.8, 9.1, 8.4 | 7.3, 6.7, 7.7 |
| The balancer does not count the wait for an exchange as the physics' load (mean of 8) | 6.93 | 6.96 |
| That, and idle workers spin for 100 ms (mean of 7) | 6.85 | 6.95 |

A station that waits is not the slowest, so how it divides its work does not matter.

## Result

Commit fdb4379 against f4528c2, alternately, from the start of the last host to the last exit. Every run passed, and the new
digests are those of `inprocess` on one machine. Groups 2 to 4 ran at the same time, on 15 of the 16 machines below.

| Five stations | fdb4379 | f4528c2 | Ratio of the medians |
|---|---|---|---|
| Group 1 | 32.9, 29.4, 29.8 s | 52.3, 52.6, 49.4 s | 1.76 |
| Group 2 | 35.4, 30.0, 28.2 s | 50.8, 51.2, 49.2 s | 1.69 |
| Group 3 | 31.5, 32.3, 32.5 s | 53.6, 51.5, 48.4 s | 1.59 |
| Group 4 | 28.4, 27.6, 31.3 s | 51.0, 46.1, 52.1 s | 1.80 |

Single pairs at earlier commits of that day gave 34.1 against 54.8 s, and 29.5 against 46.5 s.

| Round | One station on each machine: fastest, median, slowest | Sixteen stations | Ratio to the slowest | Sixteen at f4528c2 |
|---|---|---|---|---|
| 1 | 12.2, 28.2, 38.7 s | 35.8 s | 0.93 | 58.7 s |
| 2 | 10.3, 22.5, 35.6 s | 35.5 s | 1.00 | 75.4 s |
| 3 | 10.3, 26.2, 35.5 s | 38.8 s | 1.09 | 77.4 s |

**Sixteen stations meet their target of 1.25; five miss theirs of 2.2.** The first comparison flatters the cascade somewhat: a
single station has eight workers by default, and seven were faster on these machines when last compared. Against seven, the
ratio for 2.5 s of plant time was 1.1 to 1.5. Five stations in 20 s need one station in 20 s on the slowest of five machines,
and the median machine takes 22 to 28 s. Moving units from a slow machine to a fast one would cost a round trip in each cycle.
