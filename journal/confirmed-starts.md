# Who waits when a start may have been unheard

## Problem

Seven campaign runs missed cycles because three healthy controllers took more than 10 cycles to restart a unit. In each, the
fourth had sent a probe and then fallen silent. It could have started with its outputs lost, in which case it would drive
for a round, so its peers waited a round: 8 cycles after a standstill of 8.

## Options

| Option | Assessment |
|---|---|
| Give the checker a longer limit for such starts | The bridges would hold twice as long for a reason that the protocol can remove |
| An unheard starter stops after 3 cycles, and its peers wait 2 | On paper: with one faulty bridge a start has no cycle to spare |
| An unheard starter stops after 1 cycle, and its peers do not wait | Chosen. The witness on which a peer starts is the one that stops the starter |

The chosen rule removed the table of probes and the prediction of when to send one.

## Finding the failures

The campaign met this case about once in 50,000 runs, which is too rare to show a fix. A first pattern, random faults after an
outage, failed 0 of 8,000 runs on the old protocol: the fourth controller was nearly always present, and four start at once.
The second chains that controller's faults, and repeats the episode every 130 ms for 5 s. The old protocol failed 33 of 1,000
such runs. Episodes are now part of every campaign; the rounds below forced them in every one-unit run.

| Round | Runs | Failed | Causes |
|---|---|---|---|
| 1 | 6,000 | 3 | The new rule failed a lone start whose witness was a deaf bridge. Now one retry keeps the standstill |
| 2 | 8,000 | 2 | A silent bridge delayed both ends of a standstill. One false alarm |
| 3 | 144,000 | 15 | The same after a pause (5). A pause hidden by a clock step (4). Followers sent no probe, so they could not replace a failed starter. One false death. Four false alarms |
| 4 | 192,000 | 10 | The step interval left out a pause inside a step (7). States that were 11 ms late deferred a start. Two false alarms |
| 5 | 224,000 | 1 | One false alarm |
| 6 | 128,000 | 0 | |

Unlimited retries would be a livelock: a controller that reaches one bridge would reset its peers' standstill in every round.
`spec/start.pml` found the same livelock through the rule for four present controllers, which no campaign could report,
because it needs two faulty controllers. It also found that old states cannot be ignored while two peers are absent.

## A pause that a clock step hides

If the clock steps back by the pause's length, the queued frames look current. The old test needed two peers' future states,
so it failed when two peers were down, and once a controller drove for 70 cycles with an old setpoint. The step interval
(`step-interval.md`) needs no peer, and replaced it.

## A peer that restarted behind a cut

In 1 of 185,000 later runs a controller started one cycle after a peer whose new incarnation it had not matched yet. Accepting
every unmatched state lets replays of old incarnations through, so only those at most 3 cycles old are accepted.

## Two driving controllers

`rejoin_during_a_partition` had been undiagnosed. c1 heard two sensors, one of them frozen, and c4 averaged its state with
c1's. The joiners could not hear c1, so they could not predict c4, and the mean followed the bad sensor.

| Option | Assessment |
|---|---|
| Each of two keeps its own state | Their integrators drift apart |
| A joiner's shadow state breaks the tie | On paper: two joiners would have to predict each other |
| The state with three or more sensors wins | Chosen; one byte. A pattern for this case failed 14 of 8,000 runs before, and none after |

A rule that a joiner needs half its peers' sensors was built and removed. No test could show its use, because a controller
with fewer than three samples adds the previous cycle's.

## False alarms

Nine scenarios showed the checker demanding what no protocol can do, such as a match with a peer that had stopped, or a
firing whose commands a cut had dropped. A second reader confirmed each, but found five of the corrections wider than their
reasons. One let a 1 ms cut excuse an old setpoint 90 ms later. All five were narrowed, and `tests/checker/allowance_test.cpp`
shows the clauses failing just beyond them. The correction for a late clock then caused a false alarm with an early one, in 2 of
143,000 runs.
