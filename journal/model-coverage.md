# Making the models match the protocol

## Problem

`start.pml` had no partial cuts, and its larger search had been cut from a standstill of 4 cycles to 3. `register.pml`
lacked the dispute rules, and its two-fault search had completed only for old disks.

## The standstill of 3 cycles

The old model passes with 4: 3.2 million states in 12 s, so the cut hid no failure. Its reason is unknown. That search
reaches depth 1,927,087 of the 2,000,000 allowed, so an earlier draft may have hit the limit.

`full_model_check` could not have reported that: Spin's verifier exits with 0 after a violation or at its memory limit, and
only the tests read its output. `run_spin.cmake` now reads it for both.

## Partial cuts

| Option | Result |
|---|---|
| Four exact controllers with loss on each link | Not built. Without partial cuts, one more cycle of standstill already took 0.64 to 3.2 million states |
| One exact joiner, one exact driver, and two arbitrary controllers | 0.27 million states and 38 s with 8 bridges. Chosen |

With partial cuts, "no start beside a driver" is false. The model therefore records why the peer still drives, and allows a
start only for the listed reasons. It cannot check a livelock among all four, so it checks the joiner's part: after two
failed starts it stays silent for a round.

Three defects came out of this work. The first two were seen while writing the properties and reproduced on the real nodes.
Each has a broken variant.

| Defect | Variant |
|---|---|
| A peer that was over a round late kept driving on two hidden controllers' states, and the joiner ignored its states as old | `BREAK_IGNORE_OLD_STATES` |
| With all four present, a controller that reached one bridge started and failed in every round, and two healthy ones waited for 370 ms until the cut ended | `BREAK_ALL_PRESENT_RETRY_FOREVER` |
| The step in which a start failed did not record late states | `BREAK_FAILED_START_SKIPS_STATES` |

The variant without a probe is gone. Since a starter stops unless it is heard, no modelled property depends on the probe.

## Two faults

| `register.pml` | 1 fault | 2 faults |
|---|---|---|
| Before | 3.2 million states, 45 s | Not completed |
| Dead variables are cleared, above all the disks after the last fault; fewer steps that change nothing | 0.73 million, 8 s | 8.2 million, 128 s |
| And reserved versions | 0.94 million, 10 s | |
| And an attempt adopts an answer's version, and an overtaken one gets the higher | 3.8 million, 47 s | Stopped at 60 million after 946 s |
| And the tables are dropped after a fault and the last read (kept) | 0.39 million, 5 s | 1.8 million, 15 s |

Compression and splitting by fault pair were not needed. The fourth row was: without it, three variants that omit
a rule for contended writes passed. The old model also had a choice inside a `d_step`, of which Spin takes only the first
option, so its controllers never forgot a poll.

A dispute matters only to a third attempt, and depends on the cycle in which each page arrives. Neither fits `register.pml`,
so `table.pml` has them. Its first draft kept the age of each controller's votes; a breadth-first search stopped at
24 million states. Observing one arbitrary vote window gives 5.5 million depth-first. The defects that it exposed are in
[Reserved versions](reserved-versions.md).

## Cost of the tests

The sum of the test times, with four at a time on a busy machine, was 156 s for 28 tests and is 103 s for 55, one run each.
Broken variants are now compiled without optimisation.

## Replaying on `Replica` and `RequestQueue`

The first replay covered Paxos and the catch-up. The test itself imitated the register, and nothing tied `start.pml` to the code.

| Model | Result |
|---|---|
| `setpoint.pml` | Its versions advance in steps of 4, exactly as those of `RequestQueue` with four gateways, so the real queue runs with its time stopped. Joins and starts run a real `Replica`. They agreed at once |
| `start.pml` | Uniform inputs almost never complete a silent round, so a simulation prefers undisturbed cycles. 110,000 lines have 5,100 starts, 3,400 failed ones and 14,500 stops |
| `cycle.pml` | Not replayed. It lets a controller start with the new setpoint at any time, so most of its traces are not the code's |

The first differences in `start.pml` were inputs that no replica can have: a probe two cycles after a start, and old samples beside a regulator
state. One was real and harmless: a controller that restarts within a cycle listens a cycle sooner than one that has stopped, so it can start one
cycle before a peer stops that no bridge hears. The manual lists it.

Adding peers to meet the conditions on the setpoint hid one broken variant, and breadth-first counterexamples hid ten, because they start with
nobody present. The searches for counterexamples are now limited to starts with three present. Ten changes of one line each in `Replica` and
`RequestQueue` all failed the replay.
