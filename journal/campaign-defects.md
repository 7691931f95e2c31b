# What the campaigns found

The mission and about 500 directed tests passed before the first campaign. Its first 1,500 runs had 10 failures, and the
next 5,000 had 36. After those fixes about one run in 3,000 failed, so the later defects took 50,000 runs to find.
Names refer to `tests/campaign/regressions/`.

## In the product

| Regression | Defect | Fix |
|---|---|---|
| `rejoin_with_an_early_clock` | A joiner whose clock was a cycle ahead matched its own projection of its peers. This was 23 of the 36 failures | See `control-protocol-defects.md` |
| `rejoin_with_saturated_commands` | Saturated commands matched although the filter states differed | Compare the whole state |
| `rejoin_on_the_volts_per_hertz_limit` | The limiter passed the speed's noise to the command, and a rejoin took 15 cycles. The first guess, an unfiltered voltage, was wrong | A 20 ms filter |
| `bridge_boots_with_an_early_clock` | The bridge held long after its clock was corrected | See `control-protocol-defects.md` |
| `retry_of_a_partly_evicted_request` | The gateway waited for a commit that only one controller could join | Reply `request_id_expired` |
| `babbler_behind_a_rebooted_switch` | The reboot refilled the babbler's bucket in one switch but not in the next, whose shaper then held healthy flows for 1,184 µs | The shaper discards a control frame that it would hold for 50 µs |
| `babble_above_the_link_rate` | Repetitions stayed in the babbler's queue after the event. A scripted scenario found it first, because the generator's rates ended at the link rate | No repetition is added to a backlog |
| `archive_babbles_records` | Record frames filled a receive queue, status frames were dropped, and sensors were declared dead | Drop the lowest class first |
| `late_duplicates_of_announcements`, `observer_is_deaf_for_most_of_a_lease` | A death was declared 3 cycles late, and a healthy archive was declared dead | See `control-protocol-defects.md` |
| `concurrent_attempts_under_loss` | A retry got a higher version than the acknowledged one | See `control-protocol-defects.md` |
| `restart_during_a_rotor_swing` | After all four controllers restarted, voltage was 3% above the V/Hz limit | See `regulator-state.md` |
| `power_factor_mode_without_load` | A restart took a transient voltage as the reference, and no feedback corrected it | The reference returns to 1 pu |
| `trigger_from_a_wrong_clock` | The archives accepted a trigger 60 s in the future and reported six records lost | A controller's proposal needs a clock that agrees, and does not outlive a clock step |
| `retention_before_a_repair` | An archive deleted a lost record as expired while its peer had it complete, which left one copy | It expires as a complete record |

A scripted scenario found one more, `more_triggers_than_the_table_holds`, which needs a longer outage of both archives than
the generator draws. Events after the 24th open trigger had no outcome; sensors now defer them.

## In the checker

Each of these demanded something that no design can do. Each change has tests on both sides of its limit.

| Regression | The checker wrongly |
|---|---|
| `concurrent_attempts_of_one_request` | Took the lower of two versions of one request as unrequested |
| `joiners_cut_from_the_driving_peer` | Counted joiners as healthy while the only driving peer was unreachable |
| `every_copy_of_a_setpoint_is_erased`, `every_copy_of_a_request_id_is_erased`, `erased_request_id_is_reused` | Required data to survive the erasure of every copy |
| `lost_store_cannot_sync` | Took a store as restored before a write could have synced |
| `power_loss_during_a_reference_ramp`, `restart_on_the_under_excitation_limit` | Attributed the settling after a loss of all controllers to the time within the premise |

## In the generator

Three kinds of failure shrank to scenarios with no equipment fault, in which the twin was as far off as the plant: a fast
random walk of the setpoint, a series of steps below 0.5%, and a 5% step of all units but one. `docs/campaigns.md` lists the
limits that followed. Excusing a neighbour's step in the checker was rejected, because it would weaken every run's verdict.

A unit that has lost every copy of its setpoint waits for an operator by design, so schedules beyond the premise now end
with a request.

## Not fixed

Two design targets are missed within the premise, with no promise breached. The twin deviation reached 0.085% against the
target of 0.05%; the three runs examined were in mode `off` or on the under-excitation limit. In about one run in 10,000 a
bridge missed one cycle. One cause was a restarted bridge that fired on a single controller's command; it now waits for three.
The other is in the last section.

## A campaign after those fixes

Seeds 201 to 211 gave 22,320 runs, 350 of them with 40 units, and 1,831,824 fault injections. Five runs failed, none of them
with 40 units: three with a request that got two versions from the two gateways, one with a dead controller that no observer
had heard since its boot, and one in which the checker took a retry for a late surfacing.

| Regression | Fix |
|---|---|
| `second_version_of_a_request`, `second_version_with_an_isolated_controller` | A contended write takes effect only once three request tables hold it |
| `dead_controller_was_never_heard`, `dead_controller_after_a_unit_restart` | The normal lease runs from the observer's boot |
| `retry_of_an_expired_version` | In the checker: a retry renews a version's expiry |
| `request_id_lost_with_two_old_disks` | In the checker: no answering controller has the request id, so the breach is `outside` |
| `restarted_bridge_follows_one_controller` | The wait for three commands, above |

## With the stricter checker

Once every missed cycle was a breach, and the allowances had fallen to 2 cycles and to 0.002 for the sum of states, five
more defects appeared. All were fixed in the nodes, with no change to the checker or the generator.

| Regression | Seed, run | Defect | Fix |
|---|---|---|---|
| `rejoin_with_many_small_differences` | 909, 2038 | Each state component was within 0.002 of a peer's, but the sums differed by 0.0021 | The absolute differences must add up to at most 0.002 |
| `bridge_discovers_one_controller_first` | 211, 1960, one unit | The wait for three commands expired while the booted bridge was isolated. It then fired on one controller, which failed | Only cycles with a valid command count |
| `clock_step_hides_a_pause` | 401, 54, 40 units | A pause of 4.27 ms and a clock step of -4.25 ms left no gap in the controller's cycles | Queued future states of two peers also show a pause |
| `queued_announcement_of_a_dead_controller` | 401, 118, 40 units | Announcements that babble had delayed renewed a dead controller's lease; detection took 24 cycles | An announcement older than 3 cycles renews no control lease |
| `bridge_boots_during_a_partition`, `controllers_boot_during_a_partition` | 403, 417 and 749 | After a partition, bridges missed a cycle while they matched a new incarnation | Commands are delivered before the match |

The first attempt at the last defect queried an unmatched writer in every cycle and read its frames again after its
announcement. It fixed one scenario of the two, because a controller's reply can arrive after the bridge has polled its
low-priority queue. It also raised the announcements of a 40-unit boot from 36,024 to 48,560 copies, and was dropped.

Seed 1115 of `tests/audit` was first taken for the same defect as the first row. Its controller hears no peer at all, so no
tolerance applies. Making it wait for peers whose commands every bridge rejects would keep a healthy controller from regulating.

One failure in 800 one-unit runs of seed 200 was never examined. Those runs pass now, but the generator and the checker have
changed since, so its cause is unknown. After these fixes, 4 of 26,400 runs failed.

## Campaigns of several hundred thousand runs

At that rate a campaign of 20,000 runs says little about a fix. Each round below had new seeds, and the rounds from the second on had a
stricter checker. A round of about 250,000 runs, with 16 failures, was stopped early and is not listed.

| Runs | With 40 units | Failed | Mostly |
|---|---|---|---|
| 104,000 | 528 | 8 | The checker's view of a stopped controller; records; false deaths |
| 44,000 | 220 | | The trials in [checker-allowances.md](checker-allowances.md) |
| 380,000 | 600 | 22 | Starts beside an unheard peer; concurrent attempts of one request |
| 365,104 | 3,640 | 80 | A regression: the fix for those starts let a slow peer's old states delay a start |
| 388,200 | 3,736 | 8 | Duplicates that overload a link |
| 290,350 | 2,672 | 25 | A regression: policing the duplicates of babble emptied a healthy node's bucket |
| 310,864 | 336 | 4 | Four different causes |
| 326,900 | 3,376 | 8 | A further fault during a unit's restart |
| 165,450 | 1,675 | 3 | The same; see `confirmed-starts.md` |

Both regressions passed every test, and failed about one run in 5,000 and one in 24,000. A change to the protocol or to the
switch therefore needs a round of this size. A shrunk scenario that stops failing is weak evidence too: one safety failure
disappeared after an unrelated change, while 9 of 400 variants of it still failed.

Four runs lost an acknowledged setpoint with three stores, although the fourth controller's states were arriving: the others had
not discovered it yet. Accepting the states of any unmatched writer let replayed frames of old incarnations through, which a
test caught. They are now accepted only from a peer that was never discovered.
