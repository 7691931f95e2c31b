# A second reading of changed tests and allowances

When the envelope and the bindings were built, tests and allowances changed with them. Someone who had written neither asked of
each change whether it lost strictness, and whether there was a physical reason.

| Change | Finding | Result |
|---|---|---|
| The envelope gained 0.1 (*W* + *N*) | *W* is right: a loop with finite damping overshoots. But *N* let a unit at rest leave 1% when a neighbour stepped, which the step limiter exists to prevent, and the test of that had been reduced to a measurement | *N* counts only up to 2 *W*, and the test requires `fail` again. Dropping *N* altogether was tried first: 1 of 9,280 runs of 20 s failed, where a unit's own undershoot and its neighbour's ramp added up to 1.4% |
| `has_passed()` accepted `undecided` | No run was judged less strictly than before, when such runs passed. But no test could require `pass` | It means `pass`. The 15 assertions whose runs end in a swing or a record use `has_no_breach()` |
| `is_safe()` accepted `undecided` | It already accepted `outside` | Kept |
| The cascade tests' grid fault went from 100 to 10 ms | The tests of lost hosts need a short run that passes, and 10 ms still moves all three stations. But nothing compared the runtimes in a large swing | A test with 100 ms compares their digests, and requires `pass` after 8 s |
| The campaign test required 84 recovered runs of 96 | Any 12 could have failed to recover | All 84 with a healthy plant must |
| `PeerLoss` accepted `outside` | Right for a unit on a limiter, but any clause was accepted in any condition | Only `limited`, and only where a limiter is expected |
| Three disks lost together, and the fourth controller paused until 5 ms before the retry: `outside`, not `fail` | A copy takes longer than 5 ms, and the three must not wait for a controller that may be dead. But the checker excused the lost id for ever, although the controllers do copy it later | Kept for 5 ms. After twice the time of a copy it is a safety breach again, with tests of the checker and the plant |
| The same with a fourth controller that hears no peer: cases removed | Tables were pushed and bindings are fetched, so a deaf controller cannot send them. This is a real loss, three disks beyond the promise of one at a time | Accepted, and stated in the protocol's limits. The removed times of the first attempt are tested again with a fourth that hears |
| An id for which no binding was chosen may count as new | Only a chosen binding is written, so no client or controller can have seen its version. Remembering every unchosen one would need all four controllers | Accepted |

The second checker had not followed two changes of the manual: the overshoot, and towards what *lo* and *hi* relax. It has now. It
does not know the exceptions for a full trigger table, late peers, or the time to finish a ramp, so there it is stricter.

## After failover, the fleet's features and joint control

The reader of the changes since e34914e3 was a model that had written none of them. It read the diffs of the existing tests and of `src/checker`, built nothing,
and ran only the scenarios below. For each fault test it asked whether the scenario was kept, whether the expectation was as strict, and whether the product now promises less than 0.3.0.

### Promises that are weaker than in 0.3.0

The tests of all three had been changed so that they passed. None of the promises was restored.

| Promise of 0.3.0 | Finding | Result |
|---|---|---|
| A fault that was answered with 500 does not take effect afterwards | The ported test froze the executor, so nothing was logged. With both followers frozen instead, the answer was 500 after 3 s, and the fault was injected when they resumed. The manual still made the promise | An entry that may be on a follower's disk is in doubt. The reply, the manual and the changelog say so. A test requires that the first list after the freeze is final, also in the original scenario |
| A host that returns after a snapshot has rolled the others back restores its triggers and its breach | It is refused, so `down` can say `pass` after a breach that a client saw. The message told the operator to start it with an empty directory, which would erase the only evidence | A loss that remains, and a known issue. The message says to keep the directory, and the test requires that its `replay.toml` gives `outside`. A host that has only missed boots on the lost branch is refused too; it used to rejoin |
| A continued station reproduces every grid exchange | Only those since its checkpoint are compared. The simulation's reference now accepts a faulty host's exchanges before a sound host's | It follows from checkpoints, and the manual states it |

### Other objections

| Change | Finding | Result |
|---|---|---|
| *G* gained the field current's step at every switching in `field_current` mode | Only the unit's own synchronisation steps the flux. A neighbour's load rejection counted as 0.0076 pu instead of 0.0045 | It counts only when the unit's own breaker closes |
| The test of a stalled host waited only for its failure | It need not have reached the stall | It waits for the stall again |
| Two more epochs were allowed while a majority could send no datagrams, including the recovery | One more run had been allowed during the fault | At most one during the fault |
| A host that missed a rollback could exit with 1 or 2 | Either result passed | It must exit with 2 and give the cause |
| `down` followed the exit of the executor whose disk had failed | `down` during the failure was no longer tested | Both orders must give `pass` |
| The test of a link that stalls at a large message no longer waited for the stall, and then no longer for a second failure | Whether the host rejoins depends on the first message of its next session | Accepted, because the plant must now advance through all 100 crashes |
| The audit repeated a failed download of a complete record, and a test looked for remaining spools on one host | A missing record on one host, or a spool on another, went unnoticed | Only 503 or no reply is repeated, and all live hosts are searched |
| `request_id_conflict` was excused on any used disks | It had required a first cycle above 0 | It requires both |
| The test of a setpoint before an `unknown` result got other events | The original events now expire the retry, which is safe but less progress | They are a test again, with that expectation |
| In joint control, the loss of both gateways made every breach of `voltage` `outside` | No clause judged that a unit without orders holds its voltage | `voltage_not_held` does, if the gateways have stopped. If they are only cut off, the gap remains and is stated |

### Accepted

- The other ported tests of several hosts keep their faults, and now require the same run, complete records or `pass`. The tests of spool replicas, index copies and the
  record cache went with those mechanisms, and user-level scenarios replace most. A late copy of an index, a request of an earlier run, and downloads behind abandoned ones had no replacement at first; porting the second [showed a bug](bugs/fault-of-an-earlier-run-is-injected.md).
- A clock within its tolerance no longer excuses its node, which is stricter. A long `grandmaster_loss` can still pass with thousands of missed cycles, as a `clock_error` on the same nodes does; the summary counts them.
- The ring's paths, the equivalent reactance of an unbalanced fault, and the counts of exceptions widen no allowance.
- Two regression scenarios and one test of false passes got other faults to reach their rule again. Each original stays as a case.
- One datagram for the nodes of a role keeps a process for each node and every payload in a socket, and drops no frame.
- Extrapolated readings leave the true state exact, and can be turned off. All 172 regression scenarios and 14 further ones, near a pole slip, on limiters and with a cycle of 2.5 ms, were run with and without
  `grid.exact_coupling`. Each pair had the same verdict, and the largest difference of a voltage was 0.000013 pu, against a limit of 0.0001. The limit for damping ratios was measured by the change's author, and has no test.

Not read: the new tests of new features, the models in `spec/`, and the implementation of replication. The allowances of joint control were read against the manual, but not derived or attacked with faulty regulators.
The deleted unit tests of the takeover were compared only by name; their cases of `down` during a power loss or a stall have no unit test now.

## Late changes of the expiry rules

Another model read four commits that let both checkers accept more expiries of request ids. It found no defect behind them, but planted expiries showed both rules too wide. They excused
77 of 77 beside a peer that had only a `disk_fault`, and 73 of 73 beside a peer that was crashed throughout and so never read the id. The audit now excludes both cases, and the program's checker the first.
That checker still treats any unanswered attempt like an `unknown` one, although its gateway was never up. No second reader has seen this change.
It also noted that the accepted expiries are a limit of the design and not an impossibility: a gateway could wait longer for a paused peer.

`test_promises_hold_for_real_clients` had failed once with such an expiry. It passed 12 times of 12 after the gateway's fix, which does not prove that this was the cause.

`test_host_that_missed_the_rollback_of_a_majority_erases_no_breach[boots]` then failed: host e joined, where it must be refused. The test killed the hosts as soon as their files had changed, which a
promise does before any decision. A probe showed version 1 before and after such a boot, so e could end without a lost branch. It now waits for a new decided version at each boot, with the same expectation.

### The second reading of those two changes

A model that had written neither read the narrowed rules (5dfdc36d) and the rollback test (f2af9333). It ran the checkers' tests, but not the rollback test.

| Change | Finding | Result |
|---|---|---|
| A peer's disk fault excuses no expiry | Only stricter, and its test fails without it. The manual omitted that a clock error still excuses one | The manual says so |
| The audit excludes a peer that was crashed throughout | Only in one of its two conditions. An unanswered attempt is exported as `unknown`, which the other accepted | In both checkers, an attempt that was sent to a crashed gateway excuses nothing, because the simulator drops it. Each has a test that failed before |
| The rollback test waits for a decided version | The same expectation after a stronger precondition, so it is as strict. Boots that end before a decision are no longer run; they leave no branch to lose | Accepted |

The checker also excused any expiry on used disks if a gateway had no initial log, as in a replicated plant whose earlier run had no request. It now needs the id in a controller's initial store, or a full one, with a test.

## The restart rule of hosts, and incarnation stamps

A model that had written neither read the changes of these tests. It read the differences, and ran them only as part of the whole suite.

| Change | Finding |
|---|---|
| The rollback tests and the trial of host faults run `declare-lost` where the plant used to continue by itself | The scenarios and the clients' checks are the same. The expectation is weaker in availability, on purpose: two of three disks cannot be verified there. It is stricter in the verdict |
| The case of an erased disk was expected to fail, and now requires that `down` does not pass | Accepted. The fault is still lost, but only after an operator's declaration |
| A test waits for six lost records instead of counting six after 1,500 ms | It names the state, but no longer bounds the time |
| One test boots six times with a failure timeout of 300 ms | Each boot still has to decide a new version |
| After two boots, the later setpoint's version may be lower | The promise, that the later setpoint stays in force, is asserted unchanged in 22 variants. The order of versions is not restored, so a client that compares them is misled in that case |
| The proxy passes half an MTU before it stalls | The connection still stalls within the large message |

## Before release 0.4.0

A model that had written none of it read the changes of existing tests and of `src/checker` since 5f2d5795, and two older changes. It built nothing, and ran only what is named below.
The reference plant and the mission are unchanged.

### Setpoints after three power losses

The [pair of executions](version-time-base.md#what-remains) is indistinguishable: no node has memory, and a test compares every disk. So the case in which every node loses power a third time is a limit.
The pair concerns what nodes store today, and its second execution needs four disks to be rolled back twice.

The first text covered more than that. The older setpoint also returned if the sensors and gateways were only paused or cut off for 100 ms, and if the later setpoint's gateway kept running.
Survivors could decide both, so they are now a known issue with expected failures. The limit also says now that a restart erases the alarm. For a unit whose sensors are all wrong no pair was offered, and it stays a known issue.

### Tests and rules

| Change | Finding | Result |
|---|---|---|
| The test of a brief `off` has other exciters | Its original exciter still fails, by an overshoot to 1.0114 pu. The dip to 0.9745 pu is gone, and the old program also fails a plain step with that exciter. Two of the new ones were run on the old program, and had the same dip. The three campaign runs are now `outside` or `undecided` | Accepted. The original is still a test, which allows only the overshoot |
| The worker's test counts successful forks | The same exact count | Accepted |
| The replay after a failed write repeats its set-up | The replay is compared once, and the expected failure is strict. A crash before the logged fault is no longer run | Accepted |
| A record that is damaged on every host gives `pass`, not `fail` | The files are now recomputed, and the test compares their bytes | Accepted |
| The tests of deferred steps are deleted | So is the mechanism. The comparison of digests stays | Accepted |
| The audit's joint control has the manual's bands and excuses | Narrower bands, and no fixed 5 s. Its test no longer showed that the audit calls that check | It does again |
| The audit accepts an expired IEC 104 execution, and requires a settled station only if the run ends in joint control | Both are narrow, and follow the manual | Accepted |
| The last check starts up to 100 ms later, and `export` lists earlier records | The start never passes the end of the previous check's findings, and no verdict uses that list | Accepted |
| An unanswered retry that may expire has [100 ms more](bugs/expired-retry-awaits-the-id-log.md) | A wider allowance. The checker already accepted that expiry at any time, so only the crash that hid it made the breach. But the sync waited behind the alarm log, which is a choice of the design and no physical limit | Accepted on reading. That delay remains |
| A campaign's run at 0.69 of a job's load expects two threads | It is the new policy, and two new cases require one thread | Accepted |
| Tests moved, and clang-tidy 22 | Every test file is compiled, and no moved test is missing. `--list-checks` lacks only modelling checkers and the renamed `valist.*` | Accepted |

### Replicas do not sync their nodes' files

No path was found on which a power loss, of one host or of all, loses an acknowledged setpoint or a complete record. A checkpoint syncs its own copies before its manifest. A restore first withdraws the
run's end, and then replaces every file that differs. `down` syncs the nodes' files before it stores the end, and a backup refuses a host that has not reached one. A drain changes no file. No power was cut, and the log's code was not read.

But `strace` showed that a later run copied `identity.json`, `settled.bin` and the audit log, which holds the users, and never synced them. A power loss soon after a short run's `down` could have emptied them for all hosts.
They are now synced before the run's end. No test covers that.

### The disturbance bound

A wrong bound or reboot rule ends the run with an internal error, and gives no verdict: each predicted frame is compared with its emulated arrivals, against the bound rounded up to a microsecond.
The bound's property test has no reboots. 500 random runs with up to six reboots of 0.01 to 17 ms, beside babbling, slow or drifting nodes, had no such error.

The tracker's two flags of a unit have no such check. If one were wrongly clear, a step could run before a frame that it should have read, and the inbox would not notice.
No such case was found. Only the tests that compare digests with the causal schedule guard against it.

### The excuse that enters joint control

A model that had not written it read the change that [carries a setpoint's width into joint control](bugs/joint-target-after-voltage-steps.md), and agrees. It widens two clauses, but by the cause's own size and with the usual decay,
the unit equals its twin, and the alternative in the regulator was built and failed more runs. Tests require `fail` for a smaller or an older step.

It also read the tests that now wait until each thread of a frozen host has stopped, and the one that now asks a follower for a fault without a majority. Their assertions are unchanged.

## The fixes of 0.4.1

Each reader was a model that had not written the change.

| Change | Reading | Result |
|---|---|---|
| Tests of the hosts' speed, membership and handover, of client limits, of workers, and of the audit log | As strict or stricter | Kept |
| In `hold`, an excess after a limiter lets go is `limited`, and decays | Agreed: it is never `pass` | Kept |
| A record that is pending for over 120 s of a long run passes once it completes | Objected: its lateness was not judged | The limit is now judged across windows |
| `WindowedCheck` exempts two counts | Agreed, since verdicts and clauses are compared. It drops all voltage counts after a machine failure | Kept |
| A return's audit entry may be missing after a failed write and a kill | Objected: avoidable | Fixed, and the allowance removed |
| A stopped host cannot know of a later run of hosts that do not answer | Agreed for that case only | The probe of running hosts was reworked |
| The independent check owes a gateway's lookup no acknowledgement | Agreed | Kept |
| A checker test's plant can now reach its reactive power; a sweep's last point is just before the end | Agreed | Kept |
| An IEC 104 execution has 400 cycles for its reply, not 100 | Agreed: it follows from the protocol | Kept, as a cost |
| `may_expire_by_other_request` excuses the expiry of a declared station request | Wider than its cause: on used disks, and after the first window, it excuses every one. It concerns progress only | Bounded by the request whose version the id names, if the evidence has that and it is in a station's mode. An older version still excuses the expiry |
| A known bug's timing-dependent script is skipped after any error | Objected: it can rot | It now fails on an import or name error, and in its control. Other exceptions still skip, because a slow machine causes them too |

## Tests and allowances that followed a failing run

The reader was a model that had written none of them. The rule: when a fault test fails, the system is fixed, and a wrong test is replaced only by one as strict.
"Read" means that the judgement rests on the code and the journal, and that nothing was run for it.

| Change | Finding | Result |
|---|---|---|
| The manual admitted that an acknowledged setpoint can stay `unknown` in the audit log | The simulator has since derived that result itself, and the sentence is gone. But see the trial of hosts below | No allowance is left |
| The reply to a gateway's `crash` or `pause` does not wait for its audit entry's sync | Wider than its cause: a power loss lost the confirmed entry also for the command line and the other gateway | [Fixed for those](bugs/gateway-crash-is-confirmed-before-its-audit-entry.md). Since fixed for a gateway's own crash too |
| The handover test repeated its request | The earlier test was right. Since bc2b54b5 a request waits for its target, and the test makes one | Strict again |
| The test of an earlier run's request accepted that the cut-off host exits without a reply | That exit is right: the stop names every known boot, also of a host that counts as failed, so no order of the test excludes it. But the test passed with the run's check removed. Its request had no audit report, and could expire | The request is valid and lasts. A reply must name the ended run, and that host must rejoin; without one, it must exit with 0. It fails without the check |
| The trial of hosts got 2 cores and a quarter of real time, after followers had lagged | A changed workload. One run of 20 steps with 1 core and real time, at a load average of 120, completed. In it, 9 audit entries went from `acknowledged` back to `unknown`, when a gateway reported its timeout late | The original settings are the defaults again. The entries were a bug of the product, [since fixed](bugs/acknowledged-audit-entry-returns-to-unknown.md) |
| A rollback test no longer bounded the time to six lost records | The old bound was wrong, and failed 4 of 10 runs: 1,600 ms after the trigger is the instant at which the nodes first give up | All six must be `lost` after 2,100 ms |
| The replay after a failed sync no longer had a crash before the logged fault | A lost scenario, which passes 10 of 10 runs | A test again |
| After a reboot with one host absent, the plant waits for it or for `declare-lost`. The rollback tests use that command, and one accepts a lost fault | The survivors cannot tell this from a rolled-back disk, and continuing lost confirmed inputs. The fault is lost only after the declaration, and the test requires that the run does not pass | Accepted; read |
| A rollback test waits for a decision at each boot | A stronger precondition for the same expectation | Accepted; read |
| An unanswered retry that may expire has 100 ms more | It applies only where a reply of `request_id_expired` is right, which has no time limit, so no run with a reply is judged differently | Accepted; read. The id log's wait behind the alarm log was not measured again |
| Both checkers accept more expiries of ids | An expiry never changes a setpoint, and the rules for crashed peers and disk faults have been narrowed. `may_expire_by_other_request` still excuses every declared station request on used disks or after the first window | Objected to that rule; read. It has since been bounded by the request that the id names, but still excuses if that is older than the window or not in a station's mode |
| A setpoint's excuse decays into joint control | The machine still responds to the step. The width is the step's own, and tests require `fail` for a smaller or older one | Accepted; read |
| The envelope of a resynchronisation, and `limited` for an overshoot into the setpoint range | Each of the four causes is the regulator's documented behaviour. The second can turn only `fail` into `outside` | Accepted; read |
| In joint control, cut-off gateways make every breach of `voltage` `outside` | It never gives `pass`. But a unit must hold its voltage then, and with stopped gateways that is judged | Objected; read. [Since fixed](bugs/gateway-faults-excuse-joint-control.md) |
| `state_mismatch` accepts a state that was recomputed from a peer's measurement | That is how a controller rejoins, and its own measurement must be within the noise | Accepted; read |
| A long `grandmaster_loss` passes with thousands of missed cycles | Run: 2,910 misses, all by bridges whose own clock was beyond the tolerance, while others fired. Any fault of those bridges is judged so, the summary counts the misses and names the premise, and a unit with no firing bridge is `outside` | Accepted |
| The second checker accepts an expired IEC 104 execution and a removed viewer's 403, and requires a settled station only at an end in joint control | The first needs a higher version or a concurrent request, the second still requires no effect, and the third has no target otherwise | Accepted; read. Its joint excuse is still wider than the manual's, so there it adds nothing to `src/checker` |
| The worker's test counts only successful forks | A restarted call is no fork, and the count is still exact | Accepted; read |
| The test of a host whose commands never arrive waits for no stall or second failure | The stall has two tests of its own, and this one must pass 100 crashes and 10 s instead of 300 ms | Accepted; read |
| The test with real clients had failed once on an expired id | It is unchanged, and passed 10 of 10 runs at a load average of 120 | Accepted. That still does not prove the cause |
| The test of a brief `off` got other exciters, and the original may overshoot | The same exciter overshoots after a plain step, which the test also runs, and its verdict is still `fail` | Accepted; read. The slow IEEET1's failures were not examined |
| A record that is damaged on every host gives `pass` | The test requires the original bytes in every copy, so the evidence is whole | Accepted; read |
| The interruption tests wait for a row after their events; ports are reserved | Preconditions only. Every assertion is unchanged | Accepted; read |
| `realtime` tests accept `fail`, and sleep | The verdict follows the machine's clock, and every safety clause is required. The sleeps are the durations of faults, but for one of 2 s before a kill | Accepted; read |
| Namespace tests skip outside CI; 13 exclusions of clang-tidy 22 | In CI they fail instead. The excluded checks are new, so none that ran before is lost | Accepted; read. Three of them are still not evaluated |

### The changes from cc44a1ce to a1fd404d

All were read.

| Change | Finding | Result |
|---|---|---|
| In a cascade, the final equilibrium is not judged for a unit whose load is final | The model was wrong for stations that differ, but the last rows say nothing about a voltage that still rises. A cascade passes before its overvoltage trip | Objected: it traded a false alarm for a false pass. [Since fixed](bugs/cascade-passes-before-overvoltage-trip.md) |
| The time limits of records continue across windows; a late completion counts only if its limit was judged | Stricter, and tested on both sides of each limit against the whole check | Accepted |
| A carried location counts as an archive's copy | The previous check saw that copy and judged the time before it, and a later wipe ends it | Accepted |
| An abandoned attempt excuses no expired execution; a return's audit entry is always required | Stricter | Accepted |
| A timing-dependent script of a known bug fails on an import or name error, and in its control | Stricter. Any other exception still skips it | Accepted |
| The file test throws once before it removes all descriptors; `file_fault.c` counts `O_TMPFILE` as a creation; `slow_sync.c` takes its delay; a speed is a `double` | The same or more faults, and the same assertions | Accepted |
| The test of a burst on a slow log repeats until its later write is acknowledged | Only then is there a promise, and it is checked each time | Accepted |
| The test of steady writes on a slow log, which is older, passes if one of 8 attempts does | It shows that such writes can succeed, and no rate | Kept. The refusals have [since been fixed](bugs/slow-log-refuses-frequent-writes.md) |

### Checks that did not run

The three searches of `spec/handover.pml` with five hosts now run with the tests. They are exhaustive, with no bound or bitstate hashing: 5.4 million states for the model, and 2.0 and 7.4 million until each
broken variant fails. Together they take about 75 s of one core, and at most 620 MB.

Four fixes had no test. Each now has one that failed with the fix removed: the [unmapped stack](bugs/moving-the-program-unmaps-a-thread-stack.md), the two of a [resumed run's end](bugs/slow-host-misses-the-end-of-a-resumed-run.md), and
the sync of the users, audit log and identity at `down` on hosts, in `test_power_loss.py`. The simulated power loss still undoes no creation or rename, and `down` during a power loss still has no unit test.

### Old reproducers that no longer reach their situation

Of 167 scripts of fixed bugs, none shows its bug, and 22 end with an error of their own. Most wait for the new run that a takeover used to start. The four that only lack `--allow-plugins` pass with it.
The others were matched with a test by its scenario or name; no old bug was put back. A test without a file is in `test_distributed_records.py`.

| Bug in `bugs/` | The script needs | Test |
|---|---|---|
| `killed-run-of-previous-release-is-unreadable` | A build of f4528c2 | `test_stored_run.py::test_killed_run_with_history_format_version_2_exports_its_rows` |
| `upgrade-forgets-request-ids` | The same | `test_expired_request_ids.py::test_upgrade_keeps_an_expired_id_behind_more_ids_than_a_store_holds` |
| `rack-node-crash-ends-simulator-host` | The former table of processes | `test_distributed_host_faults.py::test_defect_of_a_node_ends_only_its_host` |
| `old-disk-rolls-back-host-agreement` | A takeover | `test_distributed_rollback.py::test_majority_of_five_with_one_old_copy_waits_for_the_hosts_that_have_a_later_trigger` |
| `whole-spool-deleted-for-gap-filled-copy` | A takeover | `test_distributed_host_faults.py::test_truncated_spool_of_a_returning_host_replaces_no_whole_one` |
| `complete-record-lost-with-one-host` | A takeover | `test_record_without_a_spool_that_one_archive_has_survives_that_archives_host` |
| `confirmed-triggers-beyond-1024-forgotten` | A takeover | `test_failover_keeps_over_1024_triggers_that_no_archive_has` |
| `full-archive-disk-gives-false-fail` | A takeover | `test_disk_error_of_an_archive_ends_only_its_host` |
| `retention-after-takeover-gives-false-fail` | A takeover | `test_retention_during_its_freeze_is_no_breach_on_an_executor` |
| `spooled-record-lost-at-takeover` | A takeover | `test_every_spool_slot_survives_the_loss_of_the_executor` |
| `takeover-forgets-not-archived-records` | A takeover | `test_every_host_lists_the_unarchived_records_of_grid_faults_after_a_failover` |
| `unresolvable-host-blocks-restart` | A takeover | `test_distributed_membership.py::test_host_restarts_although_the_name_of_a_lost_host_does_not_resolve` |
| `simulator-disk-failure-deletes-spool-copies` | Copies of spools | `test_distributed_host_faults.py::test_spools_outlive_the_disk_of_a_live_executor` |
| `stale-spool-copies-displace-new-record` | Copies of spools | `test_stale_spools_of_a_returning_host_displace_no_new_one` |
| `old-archive-disk-gives-false-fail` | Each archive's files on only one host | `test_old_disk_of_an_archives_host_is_no_event_and_keeps_its_records` |
| `damaged-records-pass-from-cached-copies` | The former periodic check | `test_record_that_is_damaged_on_every_host_is_recomputed_before_the_verdict` for `down`. New for `check`: `test_distributed_damage.py::test_check_of_a_host_reads_its_archives_files_again` |
| `overwritten-plugin-changes-running-law` | `--allow-plugins` | `test_plugins.py::test_overwriting_a_loaded_library_does_not_change_the_running_law` |
| `plugin-crash-makes-recomputation-fail` | `--allow-plugins` | `test_plugins.py::test_station_is_recomputed_after_a_plugin_has_crashed_in_a_controller` |
| `twin-failure-hides-other-units-breach` | `--allow-plugins` | `Voltage.JudgesTheBandAfterAPluginHasStoppedTheTwin` |
| `wrong-sign-regulator-is-outside` | `--allow-plugins` | `MachineHealth.SwitchingBelowOnePercentIsNoCauseOfATrip` |
| `stopped-twin-outlives-launcher` | A twin's process without a plug-in | `test_plugins.py::test_stopped_twin_ends_with_the_launcher` |
| `twin-kill-changes-digest` | The same | `test_plugins.py::test_killing_the_twin_changes_neither_verdict_nor_digest` |

## The changes from a1fd404d to 8b9d6f79

The reader was a model that had written none of them. It built nothing. A row rests on reading unless it says "Run".

### Rules of the checkers

| Change | Finding | Result |
|---|---|---|
| *R*, the change of the common bus that other stations cause, enters joint control, `field_current` and the causes of a trip. It enters *G* for 5 s after their switchings and failures | It is measured, and decays. Two faulty stations could excuse each other. Run: of 6 cascades with high gains or low trip levels, 5 kept their verdict, and one went from `outside` to `fail` | Accepted |
| Another station's breaker counts at the second exchange, and a later step at an exchange is a switching | That is when it acts, and it counts by its size | Accepted |
| Events in other stations, and faults of the gateways, excuse only by their size. The twin pauses for another station's failure only in joint control, for 15 s | Stricter | Accepted |
| An end of the range of setpoints holds no station that moves away from it. No limit acts while the bridges hold | Fewer breaches are excused as `limited` | Accepted |
| In `hold`, the first value has an uncertainty, and the voltage may settle to the twin's reference | That time was not judged at all | Accepted |
| A unit that holds another voltage than its twin after a loss of control is not compared with it | Nothing returns it, and its own band of 1% is judged | Accepted |
| The end of a reload adds 0.006 pu to *G* in joint control and `hold` | A stabiliser answers the corner of a power ramp. It needs one, and a measured ramp | Accepted |
| After a brief other mode, the second ramp starts from the earlier one | The regulator keeps its reference, and what is left of *W* bounds it | Accepted |
| A trigger that the nodes have displaced is not `stalled` | It needs 4,096 later triggers, the node's alarm, and a report of the loss | Accepted |
| Three controllers with two old disks need not start | Wider than its cause, because they must if their stores do not show it. It only gives `outside`, beyond one lost disk | Accepted, with a test that requires that start |
| Both checkers excuse a `timeout` after a notice that the attempt was overtaken or shed | Neither looks for the later write, so wrong notices would pass both. In `src/checker`, such an attempt without a reply has no time limit. It concerns progress only | **Objected** |
| The `expired` notice replaces a gateway's lookup. The second checker accepts a port's 503 `overloaded` as `unknown` | The first removes an excuse. The manual already had the second | Accepted |

### Tests

| Change | Finding | Result |
|---|---|---|
| The campaign's ESAC8B has `kir` 12 instead of 30 | A changed workload after a failing run. That `fail` was right, but no test kept the case | Accepted, now that `test_overshoot_beyond_a_tenth_of_a_step_fails` does |
| The campaign's second test compares joint control with its target, not the twin | The same bands, and the twin has another ramp after such faults | Accepted |
| Three scripts of hosts in `fixed/` wait up to 60 s instead of 2 or 10 | Run: each still shows its bug on a1fd404d | Accepted |
| The script of `down` on a stalled rack no longer requires that host a is the executor | With another executor it passed without its trigger | Objected. It now finds the executor |
| The script of IEC 104's memory measures 6 s instead of 15 | The same limit for each second | Accepted |
| Three tests had asserted a bug: no report after a plug-in's failure, the end of a cascade with one station, and dropped audit entries | The same faults, and more is required | Accepted |
| Two tests of unpacked backups damage or delete one copy | Equal copies are now recovered, so only that still gives lost records. The undamaged case compares the downloads | Accepted |
| The client of a hung index waits 60 s instead of 12 | The bug never answers | Accepted |
| A gateway that crashes itself may lose its reply | Its audit entry is required in either case | Accepted |
| The request of an earlier run, six lost records after 2,100 ms, the replay after a failed sync, the trial of hosts, and steady writes on a slow log | Each is stricter than at a1fd404d | Accepted |
| The script of two old disks lost its first setpoint, and two scenarios of high readings were replaced | The former cases are passing tests, and the new ones show what remains | Accepted |
| The test of the console's step has a constant grid and no noise, after a failing run | It compared two readings of a moving voltage. Its assertions are unchanged | Accepted |
| A further register, series, field or option in an expectation; removed `xfail` marks | No assertion is weaker | Accepted |
| The deleted scripts of `known_bugs` | Each bug's entry names a test that exists. That of the checkpoint interval tests only its formula, not the hosts' limit. A clustered server's restart is imitated by a purge. The executor's SIGTERM in a backup requires its exit, not the handover. Three large cases are tested at a small size | Accepted. No old bug was put back |

### Bugs that stay open

| Bug | Finding | Result |
|---|---|---|
| [All disks with an input are rolled back](bugs/rollback-of-all-disks-with-an-input.md) | The hosts have the same bytes as after a power loss | Agreed |
| [An undeclared retry](bugs/undeclared-retry-replaces-newer-setpoint.md) | It cannot be told from a first attempt. A surviving listener would fix the script's case, but a real gateway has none | Agreed |
| [A restore revives users](bugs/restore-revives-removed-user.md) | Only invalidating every token fixes it, and that breaks what earlier releases promise | Agreed |
| [A fault whose majority is lost before its commit](bugs/failed-fault-request-takes-effect-later.md) | No protocol makes that reply certain, and it says `unknown` | Agreed |
| [A second `down` on a failing disk](bugs/failing-disk-ends-plant-and-loses-verdict.md) | Nothing holds the verdict, and none is claimed | Agreed |
| [Two old disks](bugs/two-old-disks-restore-older-setpoint.md) | No start can decide the rest | Agreed. A gateway's alarm afterwards is left to try |
| [Versions after power losses](version-time-base.md) | No controller or gateway can order them. A lease on the other nodes' disks could, and two cases are decidable. None of that was built | **A fix is left to try** |
| [A host that computed differently](bugs/different-computation-before-checkpoint.md) | The argument is one of cost. A second host that computes each interval would find it, and was not tried | **A fix is left to try** |
| [Lost alarm changes](bugs/alarm-changes-are-lost.md) | Agreed for the last 4 ms, and for two replaced disks. But the attempt worked: it shortened 50 ms to 4, and had been reverted for its speed alone | Objected to the revert. The fix is back, and its test requires 6 ms |
| [Unconfirmed readings](unconfirmed-readings.md#what-is-left) | A real attempt, measured on new seeds. Its new exclusions of right sensors are milder than a trip. The five remaining failures were not traced | Agreed that it failed in part; not shown to be impossible |
| [Ambiguous links](ambiguous-links.md#still-open) | A real attempt. The ring's case has the same evidence as another, and the lossy uplink needs loss rates | Agreed for the ring |
| [A late second copy in a long run](bugs/late-record-passes-in-long-run.md) | A false `pass`, which now has an expected failure. `undecided` beyond the bound, as for awaited triggers, was not tried | **A fix is left to try** |
| [A replay after two failed writes](bugs/replay-differs-after-slow-version-store-failure.md) | An event could name the lost writes. It has no test | **A fix is left to try** |
| [A host that still computes the last run](bugs/repair-ignores-host-that-recomputes-last-run.md) | A lost setpoint, now without a verdict. One real attempt failed, and the entry names another | **A fix is left to try** |
| [Joint control in a grid fault](bugs/joint-control-fails-twin-in-grid-fault.md) | The revert is right: the fix failed on more ordinary faults than the bug. A hold in the controllers was not tried | **A fix is left to try** |
| [The sharing with a negative droop](bugs/sharing-overshoots-with-negative-droop.md) | A real attempt failed, and a wider rule would be slack | Agreed |
| [Notices that end a long queue](bugs/notices-cancel-queued-station-requests.md) | The reply is true. The cause of the rest was not traced | Not shown to be impossible |
| [The margin of `records`](bugs/history-limit-changes-record-margin.md), a shortened audit file, a killed plant's copy, a traced fork server, and a batch system's SIGTERM under `host` | Each has an expected failure, and no fix was tried | **A fix is left to try** |
| [Overlapping events](bugs/overlapping-events-take-quadratic-time.md), [the ids of station requests](bugs/station-request-takes-id-record-per-unit.md), and 80 hosts on 8 cores | No fix was tried, and no wrong answer was shown | **A fix is left to try** |
| [Lasting failures](lasting-failures.md) | The counts add up. It shows equal verdicts for 4.4 s and up to four units, not for slower effects such as a clock's drift or a hot winding | Agreed within that range |
