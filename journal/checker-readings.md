# Reading the promises

Each promise is a few sentences, and a checker needs an answer for every history. `docs/guarantees.md` has the result.

## Structure

Health, paths and the premise are sets of intervals, computed once for each unit from the event rows. A state machine
stepped through every cycle and pair of nodes was the alternative; it was not built, because it does 306 path tests per
unit and cycle to learn what changes a few times in a run. With sets, each stream is read by itself in one pass. A
controller's rows are first reduced to their changes, from which `setpoint` and `rejoin` are judged.

## Readings that had to be chosen

- **One miss.** The promise asks for a new command in every cycle, and for no two misses in a row, and calls no miss at all
  a design target. If one miss were always a breach, the last two would say nothing; if it never were, the first would not.
  So one miss was at first allowed during a fault. That hid a defect, and every miss is now a breach; see the last section.
- **A controller that stops by itself stays healthy.** Otherwise an overloaded network would stop all four, break the
  premise and turn its own `fail` into `outside`. With FIFO queues the mission does stop all four, and it fails.
- **Regression is judged against acknowledged versions.** A joiner must drop an unacknowledged version that its peers
  lack, so "a version never decreases" is wrong across a restart.

## False alarms that random schedules found

3,000 random schedules of 1 to 9 faults on 1 or 2 units gave `fail` verdicts of three kinds. The smallest schedules of each were examined.

| Finding | Runs | Decision |
|---|---|---|
| Peer states lost just after a `slow` event | 50 | Checker. The delayed outputs are still leaving, on top of the new ones. The fault now lasts `delay_us` longer. That alone was not enough; a controller is also unhealthy for the 2 cycles in which its shaper drains |
| Voltage away from the twin | 29 | Two causes. A unit without bridges drags its neighbour through the common bus: now `outside`. After a cold start the twin regulated before the unit could: the physics was wrong, and the verdict stood |
| A bridge held for 3 cycles after its links came back | 1 | Checker. The controllers had restarted meanwhile; the bridge now has its time to rejoin |

The first fix for the common bus let a unit's own deviation extend its own settling time. An existing test caught it.

Tests of the protocol raised four more. A slow disk's last write outlasts its fault; two concurrent attempts of one
request can each assign a version; and no protocol keeps a setpoint once three of its four disks are gone. The checker
changed for those. The fourth was a joiner that drove one version behind its peers. Its last shadow cycle had differed
by 0.048 in the command, and it could have seen that, so the verdict stood.

## Findings of the campaign

All were beyond the premise, where the checker demanded what no controller can do.

- Three joiners rightly waited for a driving peer that they could not reach, and were counted as healthy.
- A unit that lost 0.5 s on a 10 s ramp stayed 1% behind its twin, and crossed the limit again after the 5 s of settling.
  A loss of control now lasts until the voltage is back within 0.2% of the twin's.
- Recovery had borrowed the 5 s of grid events. A stabiliser that loses its state in a swing needs up to 11.8 s, so
  recovery of the voltage is judged after 15 s. The 5 s that decide between `fail` and `outside` did not change.
- An erased setpoint counted against recovery for ever, and a request id can vanish while a fourth controller drives.
- A store counted as restored at its controller's first command, although a disk fault or a crash prevented the sync.
- On the under-excitation limit the deviation from the twin swings through zero, so one cycle within 0.2% proves nothing.

## Tightening after an audit

An independent reading found 13 places where the checker demanded less than the promises, several of them added after
a schedule had failed. Each was first made literal, and `peerex campaign` then showed what needed an allowance. The
counts are of 1,500 schedules with seed 5.

| Reading | Before | Literal reading failed in | Now |
|---|---|---|---|
| One miss during a fault | Allowed | 0; 1 of 2,500 with seed 7 | A breach. That run was a product defect: a restarted bridge fired when it had discovered one controller |
| Holding after the premise is restored | 10 cycles | 0 with 2 cycles | 2 cycles |
| Hold alarm | From the second hold | 0 | Every hold |
| Applied command | Its cycle was published | 0 | Its value too |
| Wrong bridge clock | 2 cycles more | 0 with 1 | 1 cycle |
| Sum of regulator states | 0.01 | 0 | 0.002 |
| Change of mode | Excused an excursion | 0 | No excuse |
| Refused retry | Only of an acknowledged request | 0 | Any retry |
| Controller after a fault | Unhealthy for 2 cycles | Over 100; all 100 that were shrunk ended a `slow` or `babble` | 1 cycle, after those two only |
| False death | 10 cycles; 400 for any faulted observer | 7 with 2 cycles: six observers could not probe, one was paused | 2 running cycles; 400 only if it cannot probe |
| Voltage after a breach of the premise | 5 s always, then no bound | 1 with 15 s, in reactive-power mode | Only if the voltage moved; 15 s, or 60 s on a ramp |
| Neighbour's voltage | Any deviation, for 5 s | Not counted; it shows on 2 units when one loses its controllers in a grid fault | No more than the cause's deviation, for 1 s |
| Erased setpoint | Decided by the count of lost disks | Not tried: old disks cannot be told from good ones | Only if a quorum lacks a surviving copy |

The audit also found two holes. A hold was compared only with the adjacent cycle, so a paused bridge could fire late as
a "hold". And the dates, units and limits in a record's `.cfg` were not checked.

Two verdicts were wrong in the other direction. A retry did not renew a version's expiry.
And two old disks lose a request id while its third holder is paused.
Accepting an unreported higher version of overlapping attempts was tried and withdrawn: it hid a newer request being replaced.
