# The outcome of every lead and admitted limit

Models that tested release 0.2.0 left *leads*, suspected bugs that nobody had reproduced. Others compiled what the journal and the manual admitted, as rows A1 to A55
and B1 to B58. Those lists are not in this repository. This table gives each one's outcome; a file name is in this directory. Many rows were decided by reading, and say so.

| Lead or row | Outcome | Evidence |
|---|---|---|
| `not_acknowledged` with syncs of 60 ms or more | fixed | journal/slow-sync-gives-false-not-acknowledged.md; a load above what the disks can sync still fails, correctly. |
| Two restored backups pass for kept disks | limit | By argument: the three that answer see exactly what they would if the id had never been sent and the fourth were dead, and must then acknowledge; docs/control-protocol.md states it. |
| Checker quadratic in failed requests | fixed | `check` took 0.45 s of CPU for 10,000 refused requests and 2.7 s for 40,000, in one trial each on a loaded machine. |
| Retry refused after limits are narrowed | fixed | journal/narrowed-limits-refuse-applied-request.md and journal/invalid-setpoint-may-take-effect.md. |
| Catch-up never ends under load on a slow disk | fixed | journal/slower-disk-never-catches-up-under-load.md. |
| `no_quorum` in a cold start with all sensors down | limit | A controller without samples cannot drive or answer; in a trial neither refused value was ever applied. |
| Versions halve with `gateway_count` lowered to 1 | fixed | journal/lowered-gateway-count-halves-versions.md. |
| First `up` killed while it writes the stores | fixed | journal/killed-first-start-requires-setpoint.md; tested on the files that such a kill leaves. |
| Upgrade with `gateway_count` raised to 2 drops expired ids | fixed | journal/upgrade-with-second-gateway-forgets-ids.md. |
| Setpoint estimate ignores the poll in every cycle | fixed | journal/slow-gateway-link-refuses-setpoints.md; the estimate covers one request at a time, not a sustained load. |
| `cycle_us = 625` with 20 ms syncs leaves requests `unknown` | fixed | journal/accepted-plant-acknowledges-no-setpoint.md; a trial now acknowledges 59 of 59. |
| Mode `off` accepts 1e-9 | no bug | That mode ignores its value; in a trial 1e-9 and 1e300 were kept across restarts of all controllers. |
| `disk = "empty"` does not sync `nodes/` | fixed | `test_crash_with_an_empty_disk_syncs_the_directory_of_all_nodes`. |
| A8 | limit | The second checker is deliberately stricter, and docs/guarantees.md now says that it has no such exception. |
| A19 | limit | A surviving committed copy now returns (journal/surviving-setpoint-copy-is-overwritten.md); nothing can restore a setpoint whose copies are all gone, and three controllers drive the older one until the survivor is heard. |
| A20 | fixed | journal/request-id-gets-second-version.md; two restored backups remain a limit. |
| A21 | fixed | journal/request-id-gets-second-version.md; its regression scenario now requires the first version. |
| A51 | limit | By argument: a unit without any copy has no setpoint but the plant file's, and taking that would silently revert an acknowledged one. |
| A52 | limit | By reading: the timeouts now follow from the round trip and the sync, and the manual gives the measured times; no proof bounds them under faults. |
| B5 | fixed | journal/request-id-gets-second-version.md; `RequestIds.RetryWaitsForTheOnlyDiskThatHasItsBinding` has the case. |
| B6 | fixed | journal/request-id-gets-second-version.md; the same test has the paused fourth controller. |
| B7 | fixed | journal/surviving-setpoint-copy-is-overwritten.md; the older setpoint lasts only until the survivor is heard, if it had marked the newer one committed. |
| B8 | limit | Fixed for generated ids, declared retries, and late retries at the gateway that answered `unknown` (journal/evicted-request-id-reverts-setpoint.md, journal/retry-of-unknown-replaces-newer-setpoint.md); a bounded store cannot recognise every other retry, which has an expected-failure test. |
| B9 | fixed | journal/restarted-gateway-repeats-version.md; it repeated every time, and now needs a gateway that has the version neither on its disk nor from its peer. |
| B10 | fixed | journal/old-unknown-write-applied-at-restart.md and journal/few-bridges-controller-keeps-old-setpoint.md; an old write can still win a start at which too few stores and bridges are present to refute it. |
| B11 | no bug | Not reproduced: 32 unthrottled clients on both gateways got status 200 for all 265,371 requests, and the history has the same count; the cause of the one earlier 504 is still not proven. |
| B13 | fixed | journal/distant-gateway-shows-old-setpoint.md; with links of 7.5 ms a running plant lagged 8 cycles and now 2; a delay above the grace period, or steady queueing, still adds. |
| B48 | limit | By argument: an id keeps one version for good, so the retry of an earlier run's request must be acknowledged with that older version. |
| B53 | limit | docs/control-protocol.md now also states the narrowed eviction; `cycle.pml` permits more than the code does, so no class can replay it. |
| A survivor whose version leads plant time wins at a restart | open | journal/leading-survivor-replaces-later-setpoint.md; fixed if the gateway has that version on its disk or from its peer; the rest has expected-failure tests. |
| `twin_deviation` in campaign seed 776, run 3336 | fixed | A sensor over 50 µs early read the previous cycle; `journal/allowed-clock-error-delays-samples.md`, which states what remains with many units. |
| `slow_rejoin` in campaign seed 771, run 3259 | fixed | `journal/slow-rejoin-after-sensor-faults.md`. |
| `slow_rejoin` in campaign seed 77102, run 1065 | open | Not reproduced. Its options were not recorded; it passes with the defaults and with nine guessed options, in release 0.2.0 too. |
| A joiner does not adopt a sensor's probation | fixed | `journal/slow-rejoin-after-sensor-faults.md`. |
| Field-current setpoints near 0 fail `twin_deviation` | fixed | `journal/noise-restarts-field-flashing.md`. |
| Amplified noise fails `twin_deviation` | no bug | The true voltage is 0.24% from the twin's, the limit is 0.2%, and the message names the noise. |
| `limited` ignores the direction of the limit | fixed | By reading: each limit has the sides on which it can hold a unit. |
| `mode_transfer` with `power_factor_min` 0.98 | fixed | By reading: the procedure widens the range. |
| `test_limiter` judges only the last sample | fixed | `journal/oscillating-limiter-passes-commissioning.md`. |
| SEXS with a long cycle fails a shutdown | fixed | Shutdowns of four exciters at 3,333 and 5,000 µs stay within 0.09% of the twin. |
| ESST1A's `vamax` and `vimax` are not checked at the start | fixed | The `fail` is true, but a short run passed; `journal/limited-exciter-passes-short-run.md`. |
| `import` does not check the 18 state components | limit | By reading: `run` refuses the file, and names the unit, the cause and the remedies. |
| A check's window restarts other ramps | fixed | By reading: the envelope's state, with the field-current range and the sequence, is carried. |
| `rejoin` is excused under a partial `isolate` | fixed | `journal/ieeest-controller-cannot-rejoin.md`. |
| A1, A2, B19 | fixed | `journal/slow-rejoin-after-sensor-faults.md`. |
| A4 | fixed | `journal/field-voltage-swing-passes.md`. |
| A5, A6, B15 | fixed | `journal/unstable-plant-passes.md`; a limit cycle that only a large disturbance starts still needs a run that has one. |
| A7 | fixed | Only a plug-in run of release 0.2.0 still gets that note; 120 new random tunings had no false pass. |
| A9 | limit | Five of the seeds were run again: the independent check passes each, and in 710173 the audit still says `outside` where `src/checker` follows the manual. |
| A14, B40 | limit | 0.05% is a target; the promised 0.2% holds, and docs/campaigns.md states the figures. |
| A15 | open | Not reproduced: the 800 runs pass today, and with a build of b1d2241, the first commit that names that campaign. The failing run's index and commit were not recorded. |
| A16 | limit | Random search cannot show that no defect is left; over 80,000 new runs found three more older ones: `journal/early-controller-clocks-give-false-fail.md`, `journal/successive-faults-of-three-sensors.md` and `journal/joiner-with-two-sensors-never-rejoins.md`. |
| A17, B30, B41 | no bug | By reading: the twin has the same error, so the tuning causes it and `fail` is true. |
| A18 | limit | By reading: no promise covers the sharing in field forcing, and docs/regulators.md states it. |
| A31 | limit | By reading: stations exchange at an interval, which `grid.exchange_interval_ms` shortens and docs/cascade.md states. |
| A32 | limit | By reading: a common error below 2% is within the error of the estimate that checks the sensors, and is beyond the premise. |
| A36 | limit | It costs only time: with 10,000 and 40,000 `slow` faults and as many rejoins of a peer, `check` took 2.9 s and 19 s of CPU time for 200 s and 800 s of plant time; the scan is in `state_match.cpp`. |
| A38 | limit | By reading: a joiner cannot know a newer state than its late peers have delivered; docs/guarantees.md states the exception. |
| A39, B36, B37 | limit | A peer of which no frame arrives looks like a crashed one, so waiting for it would forbid every start; audit seed 1115 now passes. |
| A40, B45 | limit | By reading: a regulator cannot hold 1% while a neighbour moves the bus, and the neighbour's breach is reported, so the run never passes. |
| A41, A42, A46, B44, B46 | limit | By reading: these allowances are in docs/guarantees.md; none was narrowed. |
| A43 | limit | By reading: a bridge without commands must hold, and the trip is reported as `outside`. |
| A49 | limit | By reading: a stabiliser answers a change of frequency with the voltage; the allowance is proportional and decays. |
| A50 | no bug | Three random walks of the setpoints and a 5% step of nine of ten units pass. |
| A54, B50 | no bug | `undecided` is the true verdict for a run that ends before its swing is seen to decay. |
| A55 | limit | docs/guarantees.md now states what the second checker does not support. |
| B16 | fixed | `journal/plugin-static-variable-gives-false-fail.md`. |
| B17 | fixed | `journal/twin-failure-hides-other-units-breach.md`. |
| B18 | limit | By reading: a fifth switching in one cycle shows less than a cycle late, as docs/models.md states. |
| B25 | limit | By reading: `inprocess` has no process boundary; the run exits with 3 and names the cause, and `lockstep` gives a report. |
| B29 | fixed | `journal/ieeest-controller-cannot-rejoin.md`. |
| B31 | limit | No node holds the regulator's state once all four controllers have restarted, which is beyond the premise. |
| B32 | fixed | Lost heat gave a false `fail` 114 s later; `journal/lost-heat-gives-false-fail.md`. Restarts during a reload gave none. |
| B51 | fixed | `has_no_breach()` and `is_safe()` accept `undecided` only for a final transient or a record, and every test that uses them still passes. |
| `slow_rejoin` in campaign seed 88101, run 191 | fixed | Two builds from before `journal/joiner-with-two-sensors-never-rejoins.md` fail it, with a joiner that hears two sensors, and the present one passes. |
| A3, B20: an archive of 40 units lacks a record for 2.65 s | fixed | `record-not-replicated-in-time.md`; the campaign's scenario is a system test, and meets the limit. |
| A13: the dump estimate is fitted, and archives have no congestion control | fixed | `analyze-accepts-late-dump.md`: none of 2,400 barely accepted plants had a late dump; it remains an estimate. |
| A22, B47: a trigger that arrives over 1 s late loses a healthy sensor's record | limit | Tried with an event that only an isolated sensor saw: after 0.5 and 0.98 s all six records complete, and after 1.1 and 3 s five are listed as `trigger_missed`; a ring of any size overwrites samples after some delay. |
| A23, B2: records are lost if the simulator's run ends before the spool is copied | fixed | `spooled-record-lost-at-takeover.md`: a spooled sample is on other hosts; samples not yet taken or spooled when the run ends are reported lost, as on one machine. |
| A33, B55: no third-party COMTRADE reader was run | no bug | python-comtrade 0.3.5 read a complete and a partial record correctly (`comtrade-readers.md`); the Grid Solutions Framework and the standard's text were not tried. |
| B1: a complete record on one host only | fixed | `complete-record-lost-with-one-host.md` and `newer-spool-confirms-unreplicated-record.md`; it still happens if one host has both archives, or once a sensor reuses the spool while the other archive is down. |
| B3: a takeover forgets `not_archived` records | fixed | `takeover-forgets-not-archived-records.md`. |
| B4: without archives, the ninth record is `spool_full`, and a trigger can be forgotten | limit | Tried with ten confirmed triggers: 48 records complete, and 12 are listed as `spool_full`, or as `not_archived` after a kill; by reading, only an unconfirmed trigger whose nodes all restart before spooling it leaves no row. |
| A whole record in `records/` is listed as lost after a kill before the index write | limit | Tried: the records complete from their spools; only with the sensors' disks full too are they listed as `source_restarted`, because no stored checksum can verify the files, which stay. |
| A booting archive sends no credit until it has read the other's index | fixed | `large-index-delays-new-records.md`; a running plant with 252,000 entries then passed with a trigger at its start. |
| Each boot queues every `source_unreachable` record ahead of new ones | fixed | `large-index-delays-new-records.md`. |
| A run with fewer units drops their `not_archived` entries (three leads) | fixed | `test_unarchived_records_outlive_a_run_without_their_unit` shows that they stay. |
| A stale `unarchived.bin` lists an expired record as lost | fixed | `expired-record-returns-as-lost.md`. |
| A gateway's copy of `unarchived.bin` outlives a takeover | fixed | Tried on four hosts: six Lost rows became complete after the simulator's host was killed, with and without its disk. |
| With retention, a failed archive's index lists deleted records as pending | fixed | `expired-record-returns-as-lost.md`. |
| An older copy of an index overwrites a newer one | fixed | `late-reply-replaces-newer-index.md`. |
| A file that needs over 4 s between hosts cannot be downloaded or checked | fixed | `slow-copy-between-hosts-fails.md`; `peerex records` downloaded a record of 3.84 MB over 2 Mbit/s. |
| Each listing syncs its copy under one mutex | fixed | By reading only: the status 500 came from the gateway's 5 s timeout, which no longer applies to copies (`slow-copy-between-hosts-fails.md`); a busy disk still delays the list. |
| A reply is dropped once 64 MiB are queued | fixed | `parallel-downloads-fail-on-healthy-hosts.md`: a gateway copies one record at a time; by reading, parallel listings of very large indices can still time out, and then have `unavailable_sources`. |
| Raising `retention_count` lists deleted records as lost | fixed | `higher-retention-lists-deleted-records-as-lost.md`. |
| `peerex records` repeats rows when it pages | fixed | `records-command-repeats-records.md`. |
| A record lost by file damage is reported as `source_restarted` | fixed | `damaged-record-blames-sensor.md`. |
| A replica is renamed into the sensor's directory without a sync | no bug | By reading: its content is synced, and if a power loss undoes the rename, the next start collects it again. |
| Reads open record files for writing | fixed | By reading: `node_disk.cpp` opens a file read-only unless the batch writes to it. |
| A listing reads both indices on the thread that serves setpoints | fixed | `record-list-polls-refuse-setpoints.md`: with 128,000 records and four consoles, none of 166 setpoints was refused. |
| More sensors after a trigger with both archives down invent lost records | fixed | `added-sensors-invent-lost-records.md`. |
| The index migration discards an intact `.dat` | fixed | `missing-config-discards-intact-data.md`. |
| Only the newest replicated spool is remembered | fixed | `newer-spool-confirms-unreplicated-record.md`. |
| An archive's stalled disk raises no alarm | fixed | `stalled-record-disk-raises-no-alarm.md`. |
| `[operators]` traffic continues after a takeover | fixed | `test_events_and_operators_run_after_a_restart_of_all_hosts_but_not_after_a_takeover` passes. |
| A simulator's outage reaches clients as HTTP 400 | fixed | `simulator-outage-reported-as-bad-request.md` and `undurable-trigger-reported-as-bad-request.md`. |
| One nine-host recovery took 42 s, and a host outlived `down` | no bug | Not repeated: 40 recoveries of nine hosts from one to five kills or freezes took at most 1.1 s and four stops 0.6 s; `down-after-up-leaves-hosts-running.md` fixed a possible cause. |
| Hosts whose scenarios differ only in events accept each other | fixed | `test_hosts_with_different_events_refuse_each_other` passes. |
| A host without stores keeps narrowed limits that the racks refuse | limit | In a trial the racks exited with 2, the log named them, and the plant resumed with its setpoint under wider limits. |
| With only UDP blocked, a host counts as live | fixed | `host-with-blocked-udp-counts-as-live.md`. |
| A host without nodes never counts as failed | fixed | `host-without-nodes-counts-towards-majority.md`. |
| `--local 80` does not start on 8 cores | limit | Seen again; 80 hosts send 126,400 heartbeats a second, polling only the ready links did not help, and docs/deployment.md states it. |
| A quota on the station's host ends the run | fixed | `host-quota-ends-run-of-all-hosts.md`. |
| A failed `fork` on one rack ends the run | fixed | `refused-fork-on-rack-ends-run.md`. |
| The copies of a remote archive's files are not synced | fixed | `host-files-not-synced.md`. |
| The fingerprint omits host names and timeouts | fixed | `test_hosts_with_different_failure_timeouts_refuse_each_other`; `shutdown_timeout_ms` may differ by design. |
| In a loop of `--force` runs, a host reports the previous run's end | fixed | `consecutive-runs-refuse-each-other.md`; in a trial of 25 runs with one seed, three hosts had the same 25 distinct run ids. |
| A step connection that loses only large packets blocks the simulator | fixed | `mtu-black-hole-of-one-rack-stops-plant.md` and `mtu-black-hole-blocks-session.md`. |
| Adopting a foreign state replaces the list of runs | fixed | `foreign-directory-reverts-setpoints.md`; `test_directory_of_an_earlier_plant_is_refused_and_reverts_no_setpoint` passes. |
| A diverged branch with the higher version replaces the state under a live run | fixed | `unrestored-host-erases-breach.md`. |
| `finished` is synced and the history is not | fixed | `finished-history-not-synced.md` and `host-files-not-synced.md`; no real power loss was tried. |
| A killed host of nodes keeps its disks without a sync | fixed | `host-files-not-synced.md`. |
| A key of mode 660 is accepted | no bug | By reading: mode 600 is a condition of the promise, not a promised refusal, and refusing a key that is shared with a group would stop working installations. |
| A24 | limit | In a trial, a run with two racks refused a setpoint with `no_quorum`, gave `outside`, and drove with the acknowledged setpoint once a third was back. |
| A25 | limit | A host that returns now restores its verdicts; `old-disk-rolls-back-six-hosts.md` lists what remains, and why. |
| A28 | not tried | It needs a real power loss; by reading, the writes that differ were never confirmed, and partitions are fixed in `replay-differs-after-partition.md`. |
| A37 | no bug | A minority exits with 3 after `shutdown_timeout_ms`; `test_minority_ends_without_a_verdict_and_can_resume` passes. |
| A53 | no bug | Any winner is correct, `Takeover.PrefersTheFirstLiveCandidate` tests the preference, and the manual now calls it a head start. |
| B21 | limit | In a trial, a breach just before the simulator was cut off was reported once it returned, and only the last 5 ms had `no_verdict`. |
| B22 | limit | By reading: no host is left to ask, so status 3 (no verdict here) is true; `--local` exits with the verdict. |
| B27 | no bug | Not repeated on separate machines, which were not available; the hangs found since are in `cascade-never-ends-with-two-cut-links.md` and `returned-rack-blocks-the-simulator.md`. |
| B28 | limit | A hung disk ends its host, and a trial found `stopped-fork-server-hangs-plant.md`, now fixed; a node that is held by a debugger is still waited for. |
| B49 | no bug | As A53. |
| B54 | no bug | With the boot-id rule removed only from the choice of a task, the simulation's safety check fired at seed 126 (`takeover.md`). |
| B57 | limit | Encryption of HTTP and Modbus would be a new feature; the README and the manual require a trusted network. |
| A rack with an old setpoint outside narrowed limits can never return | fixed | `narrowed-limits-lock-out-absent-rack.md`. |
| POST ignores its query | fixed | post-ignores-its-query.md |
| An erased gateway's log while its peer is down | fixed | erased-gateway-log-shown-current.md |
| An archive 86 ms away gives `false_death` | fixed | distant-archive-gives-false-death.md |
| `POST /faults` has no age limit | fixed | stale-modbus-write-reverts-setpoint.md |
| The view is refreshed by wall time | fixed | It is also refreshed every 100 cycles (`kMaxViewIntervalCycles`); by reading |
| Over 16,384 future events block `fault` | fixed | scenario-events-block-fault-requests.md |
| Ports beyond 256 are left out without a note | fixed | network-document-omits-ports-silently.md; `/metrics` still has only the first 256 |
| A console on port 80; `Host: [::1]`; absolute targets | fixed | valid-http-hosts-and-targets-refused.md |
| Two `--capture` spellings of one link | fixed | second-capture-of-a-link-is-empty.md |
| Pipelined HTTP writes in a paused gateway | fixed | stale-modbus-write-reverts-setpoint.md |
| A controller with one faulty sensor supplies the unit's measurement | fixed | one-controller-decides-unit-status.md |
| A booted gateway shows a tripped unit in mode `voltage` | fixed | restarted-gateway-shows-tripped-unit-regulating.md |
| A connection is refused just after a cold `up` | fixed | cold-start-prints-addresses-too-early.md; by reading only, and 12 trials did not show it |
| A slow bridge raises no alarm | no bug | `slow` delays only its frames, which have no deadline and no alarm condition; with delays of 0.8, 5 and 300 ms the distance from the twin stayed at 0.002%. |
| A10, B42 | fixed | duplicates-on-several-links-break-deadline.md; without `policing` no switch eliminates duplicates |
| A11, A12 | open | Partly fixed: node-declared-dead-after-cut-has-ended.md. One transit is unavoidable; a node that cannot tell that it is suspected still needs a probe's round trip |
| A35 | limit | An alarm whose observer died ends without a row, because no node observed its end; docs/alarms.md states it. By reading |
| A44 | limit | A policer that excess frames have emptied drops the next frame, whatever its size; the allowance is one cycle. By reading |
| A45 | fixed | one-way-cut-declares-reachable-node-dead.md; the 52 cycles remain only if the relay can have failed too, or the observer is itself slow or babbling |
| A47, B35 | limit | No fault moves the free-running counter; with both time sources wrong alike, a node has no local evidence of a pause. docs/guarantees.md states the assumption. By reading |
| A48 | limit | The switches' handling of duplicates is ideal: control duplicates are eliminated, and those of babble have their own bucket. docs/network.md states it. By reading |
| B12 | fixed | status-names-one-of-two-cut-trunks.md |
| B33 | fixed | probe-reply-alias-gives-false-death.md |
| B34 | fixed | flapping-trunk-hides-real-deaths.md, flapping-sensors-hide-real-deaths.md and restarting-pairs-hide-real-deaths.md; a gateway that is cut from 39 of 40 units in turn for 92% of the time still defers a death, probably by the rule that its probes of other nodes must be answered |
| B43 | limit | The unscheduled bound covers delivered frames only, as docs/network-analysis.md states; `deadline` still counts every lost message of a healthy sender. By reading |
| A scenario of nearly 250,000 events plus requests or a killed node (two leads) | fixed | isolations-make-replay-unreadable.md: the limit counts only tables that expand |
| One periodic check without evidence voids all later ones; one transient error of a check (two leads) | fixed | record-deletion-during-check-voids-verdict.md; a lasting error names the earlier breaches |
| A reader's lock on plant.json | fixed | reader-lock-stops-plant.md |
| `recovered` after a deleted pole slip; the first count of pole slips is kept (two leads) | fixed | running-plant-forgets-machine-failure.md |
| The history is not synced after `down` | fixed | finished-history-not-synced.md |
| NUL bytes at the end of `replay.toml` | fixed | torn-replay-file-hides-all-rows.md |
| `timing.first_cycle = 1e15` | fixed | first-cycle-at-limit-voids-next-run.md |
| The cycle limit advances after a failed write (two leads) | fixed | read-only-disk-ends-plant.md; the write is repeated in each cycle |
| A system-wide `.deb`, and an upgrade from the previous package | not tried | The test only unpacks the package and runs it |
| The deadlock before a segment's end under `up` | fixed | run-deadlocks-after-event-before-segment-end.md; `up` uses the same engine (by reading) |
| `campaign` and `sweep` on a closed terminal | fixed | closed-terminal-ends-the-run.md covers every write to standard error |
| SIGSTOP and a timed crash under `up` | fixed | stopped-node-never-restarts-after-scripted-crash.md; the same executor (by reading) |
| `realtime`: a host lost in the warm-up or after the end | fixed | realtime-stop-at-start-or-end-gives-no-verdict.md clamps every unscripted event (by reading) |
| The message under `ulimit -v` | no bug | It names both limits with their values |
| The plug-in checksum of a sweep's inner points | fixed | merge-accepts-shard-of-edited-plant-file.md |
| Empty fields of a .dyr record | fixed | dyr-empty-field-shifts-values.md |
| The row of units `ms,-,Hz` | fixed | profile-unit-row-with-dash-refused.md |
| A cut last row, and decimal commas, in a profile (two leads) | fixed | profile-cut-or-split-number-accepted.md |
| The empty directory of a shard | fixed | merge-refuses-absent-shard-directory.md |
| PSS2A T6 = 1000 and ESST1A TA = 10 skip a machine | limit | The values are outside the documented ranges, and the notice names them |
| `export machines --node u02` | no bug | `--unit` selects a unit, and the error names the valid node names |
| `run --force` on a plant's directory | fixed | force-erases-plant-setpoints-and-records.md |
| SIGBUS in the mapped row buffers on a full copy-on-write file system | not tried | No such file system was available. The mapping is what lets a killed run be exported |
| `up` deletes `original.report.*` | fixed | up-deletes-original-reports.md |
| `std::async` at the process limit | fixed | refused-thread-ends-plant.md |
| Every check parses the first 100,000 events | limit | The work is bounded by `--max-events`; it costs only time (by reading) |
| A truncated download or import | fixed | failed-write-leaves-truncated-file.md |
| `--force` deletes a user's files in `failures/` | fixed | batch-force-deletes-user-files.md |
| Tests: namespace tests skip silently | fixed | They fail in CI (`require_namespace`) |
| Tests: only one EIO | fixed | `failing_read.c`, `failing_writes.c`, `failing_record_open.c` and `hung_sync.c` give errors to reads, removals and a running plant |
| Tests: `realtime` accepts `fail`, and has fixed sleeps (two leads) | limit | That runtime follows the host's clock, so `deadline` depends on the host's load; the tests require every safety clause. The sleeps remain |
| Tests: regression scenarios accept `outside` | fixed | Each states its verdict, unless it passes |
| Tests: rapidcheck's seed | fixed | The presets set RC_PARAMS |
| Tests: the launcher's memory | fixed | launcher-memory-grows-with-each-check.md |
| A26 | fixed | killed-run-exports-flipped-bit.md |
| A27 | limit | A killed run's last rows are not complete, so it has no verdict; a finished one is now synced (finished-history-not-synced.md) |
| A29 | limit | Shards of two builds that differ only in the checker still merge. The input is now covered at every point |
| A30 | limit | 60 random plants of 125 s with up to eight faults each were compared with their replays: the verdicts and the breached clauses were equal in all, and `recovery` in 59 (since fixed) |
| A34 | no bug | A campaign of 300 runs in one worker had the checksum of the same runs in 300 processes. A failure is written to a file that repeats it alone. |
| B14 | fixed | realtime-gives-verdict-below-process-limit.md |
| B23 | limit | A replay is promised for the program that wrote it; the changelog says when digests change |
| B24 | open | Not reproduced in 1,000 pairs of SIGSTOP and SIGCONT, 0 to 20 ms apart. By reading, the kernel discards a pending SIGCONT at the supervisor's SIGSTOP; a second one resumes the node. |
| B26 | open | Not reproduced in 296 runs from seed 5001, on a loaded machine. One deadlock of the engine was fixed since: run-deadlocks-after-event-before-segment-end.md. |
| B38, B39 | limit | `realtime` on a general-purpose kernel misses cycles, and reports them as `fail` |
| B52 | limit | The real disk code is exercised by the system tests, not by campaigns |
| B56 | not tried | No arm64 machine was available, and emulation on x86-64 keeps the host's stronger memory order. The manual says so. |
| B58 | fixed | replay-loads-native-code-without-consent.md |
| The stability test omits the limiters | fixed | A short run passed a unit that slips poles on its limiter; `journal/instability-on-limiter-passes.md`. |
| A rack that is locked out by narrowed limits blocks the plant's start | fixed | `narrowed-limits-lock-out-absent-rack.md`; on one host, a trial with one such controller started and passed. |
| A refused `fork` on the simulator's host delays the takeover | fixed | `client-request-delays-takeover-30-s.md`. |
| The frames of `realtime` need an MTU of 1,500 | limit | docs/deployment.md states it; trials with 12 units behind 1,420 and 1,280 bytes lost about 300 datagrams and passed. |
| `peerex setpoint` drops its implicit retry on a plant of 0.2.0 | fixed | journal/command-retry-on-old-plant-replaces-newer-setpoint.md. |
| A trigger in a pause of the whole unit vanishes with `pass` | fixed | trigger-in-pause-vanishes-with-pass.md. |
| The checker trusts `spool_full` | fixed | spool-full-accepted-without-evidence.md; shown on a synthetic history only. |
| `GET /faults` lags a confirmed change | fixed | fault-list-lags-confirmed-change.md. |
| A trigger of several units gives 400 although some recorded | fixed | partly-accepted-trigger-gives-400.md. |
| `Host: [::1].example.test` is accepted | fixed | host-with-suffix-accepted.md. |
| Long switch names overflow the telemetry's packet | no bug | 300 switches with names of the maximum length and all uplinks down gave a network document of 136,419 bytes; the largest counters would add about 38,000, and the limit is 196,608. |
| A limited excess widens the speed band without a cap, and stops decaying after any restart | fixed | `limited-excess-excuses-without-decay.md`: it could turn `fail` into `outside`, never into `pass`; shown on synthetic histories only. |
| `freshness` resets the command order without a clock fault | no bug | By reading: the reset needs an applied command ahead of true time, which breaches `unpublished_command` unless the bridge's clock is wrong. |
| The stability test omits lasting grid faults | fixed | `lasting-grid-fault-hides-instability.md`; an island is still tested without them. |
| All drivers can leave sensors out together | fixed | `joiner-asks-one-peer.md`; two drivers still can, within their budget. |
| Three wrong sensors beside a faulty one of two or three bridges | fixed | `faulty-bridge-hides-three-wrong-sensors.md`, except just after a switching. |
| Three noisy sensors fail `twin_deviation` | limit | With eight times the reference noise, an error of twice the noise in one of three sensors biases their median, and the voltage really is 0.31% from the twin's; the other eight trials passed. |
| `commission` fails the steady state of u01 in `example.dyr` | no bug | Its largest voltage error is 0.054%, and the limit is 0.05%. |
| `commission --force --procedure` leaves other procedures' runs | limit | The new reports refer to none of them; the manual says so. |
| `clear --id` after a takeover can end another request | fixed | `fault-id-of-earlier-run-ends-another-fault.md`. |
| A killed run whose first segment was deleted by hand is blamed on retention | limit | The message now names both causes. Only a finished run's manifest records which segments retention has kept. |
| An alarm reply keeps `stale: false` across a pause | fixed | `alarm-reply-not-stale-after-pause.md` |
| 366 alarm rows vanished after both gateways' disks were replaced | open | Not reproduced: 48 replacements of both disks in turn on running plants of 2 to 6 units on one host, each after `stale` had cleared and some with a cut, pause or crash of the other gateway, lost no event; nor did 84 replacements of the gateways' hosts' disks on four hosts, each after `stale` had cleared. |
| `not_acknowledged` at 8,000 requests/s | open | Not reproduced in 9 `inprocess` runs of 1 to 40 units, some with a dump or crashes; journal/retry-during-eviction-gives-fail.md and journal/plant-wide-setpoint-times-out-on-100-mbit-gateway.md fix two causes of that clause under load. |
| Alarm rows after both gateways' disks are replaced in quick succession | limit | In 150 in-process runs whose observers had restarted, changes were lost only if the second disk was emptied sooner than the copy takes, at about 3,000 changes per second (none of 64 runs with a gap of 700 ms or more); that could explain the 366 rows, whose run was not available. |
| `is_stalled_` of a remote host may stay set | fixed | By reading, without a test: `udp-blocked-gateway-stays-stale.md`. |
| `count_copies` keeps a 4 s timeout | fixed | By reading; a test covers its result, but not its timeout: `emptied-archives-lose-records-at-takeover.md`. |
| A stalled link's takeover takes over 15 s | limit | It took 12 to 19 s in 15 trials, because connections time out one after another; `stalled-link-of-simulator-host-causes-no-takeover.md` is corrected. |
| A host's full-disk error names no file | fixed | `full-disk-error-names-no-file.md`. |
| A hung record file delays a download | open | Partly fixed; the first download can still wait: `hung-record-file-delays-downloads.md`. |
| No takeover if the simulator's host is cut only from both gateways' hosts | limit | By reading only: it keeps a majority of three of five, and the loss of two racks is beyond the premise. |
| `twin_deviation` fails with one isolated bridge in a 700 ms grid fault | limit | The distance is real: at 0.3 pu it is 0.84%, 0.27% and 0.11% (`pass`) with 2, 4 and 8 bridges, so it follows the bridge's share; whether the controllers could reduce it was not tried. |
| `twin_deviation` fails with a gain of 0.99 in one sensor at noise 0.01 | limit | The distance is real, and the same without the joiner (0.25% to 0.29% with six sensors, up to 0.58% with three): an error as small as the noise biases the median. |
| A foreign directory's cycle limit is adopted | fixed | `foreign-directory-raises-cycle-limit.md`. |
| `down` gives no verdict while the simulator's disk fails | limit | That host stops because it cannot vote; as after any loss of it, the others print `no_verdict` for its unchecked history and exit with 3: `down-on-failed-disk-leaves-plant-running.md`. |
| `down` after SIGTERM says that the plant has already stopped | fixed | `down-after-sigterm-calls-plant-stopped.md`. |
| Abandoned downloads fill a gateway's connections | fixed | `abandoned-downloads-block-gateway.md`. |
| The journal says that `peerex host` has no disk watchdog | no bug | It has one, and `hung-disk-stops-distributed-plant.md` refers to `hung-disk-stops-host-run.md`. |
| A conditional fault that never starts under `up` | no bug | In trials `down` gave `undecided` ("an event never started"), also after history deletion and on used disks. A later event that differs from a started one only in start and duration passes, as does an unconditional one that is due after `down`. |
| A cascade's stability is tested as if its stations acted alike | limit | No false pass was found: each of 15 tunings that passed after 1 s, without events, also passed after 40 s. |
| `false_death` at a switch-over to a slow LAN | limit | Not reproduced with one link of 0.1 to 8 ms; the plants that `analyze` accepts passed. |
| A stale unit's card omits "Breaker open" | fixed | stale-unit-omits-breaker-open.md |
| The console stays on an isolated gateway | fixed | console-stays-on-isolated-gateway.md |
| Slow sensors, bridges and controllers in `peerex status` and the console | fixed | Their values were marked stale, but their late alarms were not: slow-sensors-hide-alarms.md. |
| Triggers every 12 ms on 8 units for 65 s give `stalled` | open | The verdict is right. By reading, the cause is one transfer for each lost record, not the upload rate: `sustained-triggers-delay-record-outcomes.md`. |
| With retention, expired lost rows return after both archives are wiped | open | Reproduced for the rows of a restore over the directory, with an expected-failure test; the one case on five hosts was not: `expired-lost-records-return.md`. |
| Slow sensors that are also cut off from their controllers, or whose clocks lead by their delay, hide `breaker_open` for that delay | open | Both reproduced, with expected-failure tests: `slow-sensors-with-second-fault-hide-trip.md`. |
| An id that is evicted, bound again by an unanswered attempt and then lost early is not reported | open | By reading; it needs a loss that no recorded fault explains, which no trial produced. |
| `may_be_lost` gets a reversed interval if every proof follows the attempt | open | Not reproduced in 496 schedules. |
| Retention does not delete record files that a restore has left out of the index | not tried | They are listed as lost and only take space. |
| A step of only the bridges' clocks by −900 µs gives `outside` | no bug | The verdict comes from recorded holds of all bridges. |
| A remote fault within 1 s after the start of a station's own oscillation makes it `outside` | limit | The merged report has only the stations' summaries. The run is still a breach. |
| `over_excitation` overrides a lower limiter above the setpoint | no bug | By reading: a unit that needs a lower limiter is far below its field-current limit, unless the limits contradict each other. |
| An index that is full at the end excuses earlier stalls of records that it lacks | open | By reading only; it needs 262,144 records. |
