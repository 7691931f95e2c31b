# What a contingency case is

## Problem

The promise is about any one controller and any one link. Showing it took three sweeps with hand-written lists of names, and nothing showed that a list was complete.

## A case is a command line

A case is the scenario's path and some `--set` assignments, like a sweep's point. The study loads each case through those same assignments, so the
printed command cannot drift from what ran. That needed one addition, `--set event.add={...}`. `event.N` with the next free N was the alternative, but
it would have turned a mistyped index into a new event. The forking code moved from `src/sweep` to `src/batch` and knows only "task number to scenario".

`group_failure` is expanded by the loader. The simulator, the replay file and the checker needed no change. The price is that a history names the members and not the group.

## The base case

I first meant to compute the dump's time from the record size and `dump_rate_mbit_s`. That is wrong for any plant whose trunk is the limit, and for a fault too weak to
trigger. So the scenario runs once without a failure. That run also gives the real times of events that wait for an acknowledgement, the duration that a verdict needs,
and the margins to compare with. It costs one case for each shard, and makes `--list` take 6 s.

Its verdict counts. A case at rest ends before the first disturbance, so without it a scenario that fails by itself could get a passing study.

## How long

| Rule | Plant time after the fork, mean of the three moments |
|---|---|
| The mission's 10 s for every case | 8.8 s |
| 4.4 s for every case | 3.2 s |
| 4.4 s, but 650 ms at rest (chosen) | 1.9 s |

With the fault at 1,000 ms, the records are complete at 3,913 ms. `voltage` is undecided at 4,200 ms and passes at 4,300. The shipped 4,400 leaves a little room, because an
extension costs a whole run. None of 50 sampled cases needed one.

An undecided case runs again from its fork. Forking once more at the end, to check in the child and go on in the parent, would save that, but every case would pay for the second fork. It was not built.

## Margins

I expected to colour the network by each case's least margin. In the reference plant that is 50% for every link, from `order`: a sample is one cycle old, of two allowed.
So a case's margin is the least of those that it lowers against the base case. The first page still has the plain least margin of each promise.

## The warning about the premise

It calls the checker's own `find_premise_breaches` on the planned intervals, with each node's full time to rejoin. In the test it counts exactly the
cases that the checker later finds beyond the premise. On `mission.toml` it warns of 2,450 of 6,330 cases, which is why the study has a scenario of its own.

## Pairs

Classes come from the topology: the roles behind each failure, and how the two sets of nodes and of units overlap. That gives 499 classes for 2 units and
for 40. Link delays are not part of a class, because a plant with 40 cable lengths would have 1,600 times as many. They choose the pair that stands for it instead.
With 2 units and failures of 300 ms at rest, 463 classes pass, and 11 reach a bridge, 16 a unit and 9 the station.
