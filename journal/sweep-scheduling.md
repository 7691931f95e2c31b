# Forked points, bisection and margins

## Problem

A shell loop over the instant of the mission's pause at 7,000 ms computes the same 7 s, with the whole record dump, for every
point. A bisection by hand runs one point at a time.

## Forking between segments

With one worker and its disks in memory, a run is one thread with private memory, so `fork()` is a complete snapshot. The shared run
starts without the events that differ, and forks each point in the last callback before its first one. The last point continues in the
parent. The digest covers each event's index, so the indices of the missing events are reserved.

| Could differ from a full run | Rule |
|---|---|
| A glob or `repeat_count` shifts the later indices | Events are compared by index, so all later ones count as different |
| The clients count the events with each `request_id` at the start | Points with other ids or awaited ids share nothing |
| The physics orders simultaneous events as it got them | Every grid event after a different one is added late too |
| An event waits for an acknowledgement | It is added before the first request with an id |
| A plug-in's twins run in another process | No sharing. I had missed this: forked points used one twin, and the test showed a voltage margin of 64% beside 89% |

A point that crashes in a group, or whose group does, runs again by itself, so that it cannot take another's verdict with it.

Three timings each of 300 random schedules gave the digests of separate runs. On 8 cores, 256 timings of the mission took 132, 123 and 148 s, and the loop
of commit f4528c2 607, 534 and 462 s, so the target of a fifth is missed there. On 32 cores it is met, with 46 against 384 s
([speed-measurements.md](speed-measurements.md)). A point's 3 s of plant time are about two thirds of its cost; the rest is
the check of all 10 s and the copied pages. Checking the shared part once was not built.

The shared part runs on one core. Forking a run with several workers would leave the child with their queues and one thread, and was not built.

## Bisection

On an 8-core virtual machine, one run of the mission took:

| Trunk, Mbit/s | 1 thread, five runs at once | 3 threads | 8 threads |
|---|---|---|---|
| 100 | 31.6 s | 18.6 s | 17.0 s |
| 260 | 16.0 s | 6.0 s | 3.0 s |
| 390 | 14.4 s | 5.6 s | 2.7 s |
| 1,000 | 12.0 s | 5.2 s | 2.4 s |

Nine halvings with all threads cannot show a verdict that is not monotonic, and two rounds of 32 single threads take 32 + 15 s. Three rounds of 9,
5 and 5 points lie between. The first version waited for each round, and so for the overloaded trunk, whose LAN thread limits it. Now a gap is divided as soon as its
two ends are known. On 8 cores that took the range 100 to 1,000 from 108 s, part of it beside another job, to 56.5 s.

I had expected one limit. The mission fails up to 265 Mbit/s and passes from 395; between them it ends with records pending, which is `undecided`. So the
bisection narrows every gap between the three sides, and takes 23 points there.

The LAN searched all its queued control frames after each window. Doing that every 4 cycles while it is overloaded took a run at 210 Mbit/s from
14.8 to 12.9 s on 3 threads, and from 11.8 to 10.5 s on 6.

The points depend only on the verdicts and not on the jobs. More points for more cores would save no round.

## Margins

The metrics of `report.json` would have needed no change in the checker, but they give wrong margins. The twin deviation is not judged in a displaced
unit, a rejoin has two limits, and the voltage error of 39% in the grid fault is excused. Each checker now passes on the value and limit at the line where
it compares them, and the sign of a margin agrees with the verdict by construction.
