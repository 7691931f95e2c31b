# The independent check

## Problem

The nodes and `src/checker` grew together, so they can share a wrong reading of a promise. The history also shows what
the simulator recorded, which need not be what a client was told. `tests/audit` is a second checker, in Python. Models that wrote no product code
wrote it from the promises and the manual. Only the changes of the third and fourth reviews were made after reading the first checker; they share no code with it.

```sh
PEEREX_PROGRAM=build/release/peerex python3 -m tests.audit all runs/audit --seed 830000   # every part; --help lists them
python3 -m tests.audit check runs/mission                                                 # any stored run
python3 -m pytest tests/audit                                                             # planted violations and short forms
```

## What is promised, and how it is checked

The part of the command that has the evidence is in brackets. Each check has tests that alter a correct record and expect it to fail, unless the table says otherwise.
The results are those of [release 0.4.0](#release-040).

| Promise | Evidence | Check | Result |
|---|---|---|---|
| `deadline`, `freshness` | History (`live`, `random`) | Each late or lost message and each miss, against the audit's own model of health and paths. One test measures latency from a pcap file | Held |
| `voltage`; `pass` is a healthy plant | History (`live`, `random`, `plants`) | Every cycle against the envelope and the twin. A random tuning that passes must be healthy in 40 s more | Held; see finding 10 |
| `order`, `rejoin`, `liveness` | History (`live`, `random`) | Cycle order, sample age and holds; each state component at the first command after a gap; each `node_dead` against health and paths | Held |
| `setpoint`: applied within 5 cycles and never reverted; one version for an id; a refusal is never applied | Replies by HTTP, Modbus, IEC 104 and the command line (`live`, `hosts`) | Each request has a unique value. Replies are ordered against each other, quorum reads, displayed values, the controllers' rows and the `setpoints` table | Held |
| `records` | Lists and downloads (`live`, `hosts`) | An outcome for each sensor and trigger. A separate COMTRADE reader compares every sample with the machine. A complete record never changes | Held |
| A kill loses nothing that was confirmed; `replay.toml` has the digest | The next `up` (`live`) | Earlier replies still bind, and each complete record downloads unchanged | Held |
| A late IEC 104 execution replaces nothing; a negative one writes nothing | A master of the audit's own (`live`, `hosts`) | A fifth of the executions follow an HTTP setpoint that began after their selection | Held |
| Roles are enforced; a removed token does nothing | Users that are added and removed all the time (`live`, `hosts`) | A viewer's or removed user's value is never in force, and a removed user cannot read the log, on any host | Held |
| The audit log has every change, and is the same everywhere | Its pages during and after the load (`live`, `hosts`, `station`) | Each acknowledgement has its own entry with user, protocol and version. No id is missing, and no result changes | Held |
| Both gateways have every alarm change; an acknowledgement lasts | `alarms/events` and `alarms` (`live`, `hosts`) | Each log against the others and the history. An acknowledged occurrence is never listed again | Held |
| Joint control reaches its target, shares, and skips only excluded units | History and replies (`random --joint`, `station`) | The manual's bands and excuses; each `not_participating` against the unit's mode; quorum reads before and after | Held |
| A backup or a snapshot is one instant | The restored plant (`live`, `hosts`) | Its setpoints count as reads during the command. Earlier records and audit entries are unchanged | Held |
| A lost host takes back nothing that a client has seen | Statuses, faults, trends and the above (`hosts`, `tests/system/host_fault_trial.py`) | Plant time and epochs never go back. A host without a majority answers nothing. One verdict and digest, which is a plain comparison | Held |
| `add-host`, `remove-host`, `drain` and `declare-lost` | The same, each during a fault (`hosts`) | Each later status shows the change, and every host serves both gateways. After a declaration `down` exits with 3; these two have no planted violation | Held |
| A resumed run, a replayed window and a cascade on failing hosts equal the whole run | Reports, record files and rows (`resume`, `cascade`) | Kills, signals and damaged checkpoints, with another runtime each time. An interrupted run never passes | Held |
| A study has every single failure; workers give the result of one machine | The documents (`workers`) | The cases against the audit's own list; ten repeated as full runs. Workers, server and submitters are killed and frozen | Held |
| A sweep's point is a run; shards lose nothing | The documents (`batches`) | Each point is repeated. Killed, resumed and merged shards equal one job, which is a plain comparison | Held |

The live load has 13 HTTP clients, 6 Modbus clients and one that runs `peerex setpoint`, at 200 requests per plant second (Zipf exponent 1.1), with retries
through the other gateway, attempts through both at once, requests without an id, reused ids and invalid values. Three IEC 104 masters, users and readers join them.
`live` makes four runs in one directory: faults within the premise, a kill, faults beyond the premise, and a backup with a snapshot.
In `hosts` and `cascade` each host has its own network namespace and `/dev/shm`, so a cut drops real packets and a reboot loses the host's checksums.

**Not checked:**

- Hosts with more than 3 units, with racks, or on separate machines; `srun`; `realtime`; the HSR ring.
- A real power loss, except for the file contents that `host_fault_trial.py` undoes. A full or failing real disk.
- Retention and limits: of history, records, request ids, the audit log and connections. The alarm logs of 40 units, which need over 20 s of plant time to be copied.
- When each alarm is raised, other than `node_dead` and `bridge_holding`. IEC 104's spontaneous messages, time tags and station commands. The console and `/metrics`.
- Declared retries (`attempt`), except through `peerex setpoint`. A station request that is retried after `partial`. Joint control with unequal ratings, and `voltage_not_held`.
- `--pairs`, `--extended` and the ranking of a study; workers with TLS, plug-ins or a cut link.
- Security between hosts, the models against other simulators, every figure of speed, and what earlier releases stored.

## Release 0.4.0

### The last two runs

`all --seed 830000` on commit 1736bde0 took 12 minutes on 32 cores at a load average of up to 180, and every part passed.

| Part | Load and faults | Result |
|---|---|---|
| `live`, 40 units as 724 processes; and 4 units | 16,637 setpoint attempts and 5,935 quorum reads. 116 fault commands, most of them on every unit, besides signals and a kill of each plant | Both checkers pass all eight promises within the premise. Beyond it both give `outside` for `freshness` and `liveness`. All 1,106 complete records are in the restored backups and snapshots |
| `hosts`, twice, with 3 to 5 hosts | 12,750 attempts and 4,487 reads. 12 additions, 11 removals, 6 drains, 5 restored backups and a declaration, with 41 faults | No violation. All 138 records are complete. No answer to 46 requests to a minority. The longest wait was 7.2 s |
| `host_fault_trial.py` | 6,972 attempts and 2,600 reads. 20 faults, with 1,739 files that lost writes | No violation, and no wait over its limit |
| `cascade`; `resume` | 12 faults of hosts; 20 interruptions of 5 runs, the mission among them | The digests, verdicts, metrics and records of the whole runs |
| `workers` | 14 faults in a study of 558 cases and a campaign of 300 runs | The documents of one machine. That campaign fails on both: finding 10 |
| `station`; `random --joint` | 60 station requests under 60 faults; 6 runs | No violation; both checkers pass |
| `random`; `plants`; `batches` | 30 runs; 20 plants; 6 shards | No `fail` and no false pass. `src/checker` alone gives `outside` in seeds 830021 and 830029. The sweep's shards had saved all their points when they were killed |

After three more fixes, `all --seed 840000` ran on commit 04c394c4. Twelve parts passed, and **`lost-host` failed**: two of its 3,768 acknowledged attempts are `unknown` in the audit log, which is
[finding 6 with another cause](bugs/acknowledged-attempt-stays-unknown.md), and is open. No setpoint or record was lost. Later, only a cascade's fault ids and one call for the linter changed in the product.

A further `hosts` trial on commit 1736bde0, seed 830002, passed with 9 additions and 7 removals, each with a fault. The new checks catch all 67 violations that their tests plant.

### Findings

None lost or reverted a confirmed setpoint or record.

| | Kind | Finding | Shown by | State at commit 1736bde0 |
|---|---|---|---|---|
| 1 | Product | The audit log had a station's `off` as `reactive_power` | `station` | Fixed; the part passes |
| 2 | Product | A removed host that reboots does not exit. It answers nothing, but logged only that the plant stands still | `hosts`, which does not require the exit | Only the message has changed; not checked again |
| 3 | Manual | A restarted host repeated 22 s of plant time, not "up to 15 s", because it had been down at the last checkpoint | Its log | Corrected |
| 4 | Manual | A station's `off` does not skip a unit in `hold` | `station` | Corrected |
| 5 | Product | A host that still repeated its log answered a retry with an earlier attempt's result, so plant time went back by up to 290 ms | `hosts --seed 6 --steps 10 --kinds reboot_all_hosts` | Fixed; that command passes |
| 6 | Product | After such a restart, an attempt was acknowledged while its audit entry stayed `unknown` | `hosts`, twice in one of 7 trials | Changed, and not seen in 5 trials. It was too rare for that to prove the fix |
| 7 | Product | A host that was added while a gateway's host was down never served that gateway | `hosts --seed 14 --steps 2 --kinds add_host` | Fixed; that command passes |
| 8 | Product | A false `fail` of `setpoint`. In an alarm flood an `unknown` waited over 100 ms for its sync, and the gateway crashed meanwhile | `live`, seed 820000 | `src/checker` allows that documented wait; the replay passes |
| 9 | Product | A study stood at 557 of 558 cases for 9 minutes, with idle workers and one task in the queue. It continued when the server's consumers were listed | `workers`, once in 4 trials | The submitter now makes that query each second. The cause is unknown, and one later trial does not prove the fix |
| 10 | Product | A campaign fails on a tuning that it draws as healthy. An ESAC8B with `te` 0.3 and `kir` 30 undershoots a step to 0.9 pu by over 1.5%, like its twin. The verdict is right | `peerex campaign --seed 830000 --first-run 51 --runs 1` | Open |

Two earlier runs of `host_fault_trial.py`, at load averages of about 150, each missed its limit of 4 s once: 4.3 s after a cut and 4.7 s after a freeze. I did not find out how much of that is the load.

### Two checks were tightened

| Check | Was | Is |
|---|---|---|
| `not_participating` | Accepted for any request | A driving controller must have had an excluded mode during the attempt. A unit that had one throughout must be skipped |
| Joint control | Bands of 0.005 and 0.05 pu, and nothing for at least 5 s after a change | 0.002 and 0.02 pu. The manual's lag of the loop, derived anew, makes them 0.0021 and 0.031 pu in the reference plant. The excuse shrinks as in the manual |

The audit's excuse is still wider than the manual's in one respect: it does not fall with the error. One allowance is new: an IEC 104 execution may
expire if the unit has a higher version than its id names. Any other client's request in that case still fails, and both sides are tested.

### Wrong guesses

- A removed viewer can get 403 instead of 401 from a follower. The promise is that the request has no effect, so the check now requires that, and also reads the audit log with the token.
- With two units and 100 setpoints a second for each, all 31 IEC 104 executions were rightly refused. The masters now have a quiet unit.
- The alarm log of 40 units stayed `stale` for the whole timeout of 120 s. It was copying at the documented rate, and the limit is now in plant time.
- A station that another host has taken over can run faster than `--speed`, so a cascade finished before its last fault. Faults now end by plant time.
- The last second of joint control was judged although the station had then been set to `off`. Only a run that ends in joint control is now `undecided` for it.
- The audit log lists an IEC 104 selection that waited too long in a paused gateway. The master recorded only executions, so that entry seemed invented.
- With `--jobs 1` a host is bound to one core. At a load average of 130, two followers stayed behind the executor for 120 s. The trial then got 2 cores and a quarter of real time, which a [second reading](second-reading-of-tests.md#tests-and-allowances-that-followed-a-failing-run) undid.

## Findings before release 0.4.0

| Finding | Seen by `src/checker` | State |
|---|---|---|
| A bridge paused between choosing and firing later "held" the chosen value, so it fired it 300 cycles late | No | Fixed |
| After a restart, a retry of an applied request was `refused`, and a retry of an old one replaced newer setpoints | No | Fixed |
| A correct retry after a restart was judged `version_not_newer` | False failure | Fixed |
| One controller that babbled above the link rate lost frames for 3 ms after the event | Yes | Fixed |
| With both archives down, triggers after the 24th had no outcome | Yes | Fixed |
| A gateway that stops inside a step may have told its client `acknowledged` while the history says `unknown` | No | Fixed |
| Of two overlapping attempts with one id, one can be `refused` and the other applied | No | Fixed |
| Records stay `pending` while both archives' disks are full | No | Fixed; see records-without-archives.md |
| A unit that loses control moves its neighbours from their twins. By the promise's words that is `fail` | As `outside` | Documented; both checkers say `outside` |
| A controller that was down from a cold start was declared dead only after 1,000 cycles | No | Fixed |
| Altered dates in a `.cfg` passed `peerex check` | No | Fixed |
| On two units, a valid step of one to 1.1 pu moves the other by 1%, exactly like its twin, and fails `voltage` | Yes | Fixed; see step-limiter.md |
| With several threads, a LAN freed a duplicated packet before another worker had read it. The simulator crashed in all three 40-unit live checks that reached their second run | No | Fixed. AddressSanitizer showed it in a replay. The first fix also waited for unpublished items, and deadlocked |

Reading `docs/guarantees.md` against the promises gave 13 groups of readings that were more lenient than their words.
Those that remain are under "Exceptions" there.

## Results before release 0.4.0

Two passes by a reader who had written none of the code, on virtual machines with 4 or 8 cores. Between them, a campaign led to
[a fix of the rejoin](rejoin-evidence.md). The later commit c66bfc5 changes only which clause the checker names after two lost disks.

| Runs | Commit 75eb088, seed 730000 | Commit e7c8c85, seed 750000 |
|---|---|---|
| The mission, 724 processes | Both checkers pass; digest `dad8f318` | The same |
| The same beside a busy loop on each of 8 cores | The same digest and verdicts, in 60 s against 12.7 s (one run) | Not run |
| Live, 724 processes, within the premise | Both pass all eight: 9,122 ms, 2,350 attempts, 915 quorum reads. 435 records complete, 45 lost to faults, none pending | Both pass all eight: 6,740 ms, 1,756 attempts, 709 quorum reads. 395 complete, 85 lost to faults, none pending |
| After the killed run, beyond the premise | No `fail`; both give `outside` for `freshness` and `liveness`. 1,616 attempts; all 910 complete records download unchanged | The same, with 1,544 attempts and 1,108 records |
| 320 random runs, 48 with the plug-in, 48 with other models | Equal verdicts | Equal verdicts |
| 400 random plants | 192 `fail`, 8 `outside`, 6 `undecided`, 194 `pass`. **One false pass**, [seed 730238](#a-gain-that-amplifies-noise) | 200, 16, 10 and 174. No false pass |
| Killed, resumed and merged shards; a bisection; the single promises in the last three rows of the next table | As expected | As expected |
| `up` on five machines under load: power loss of the simulator's host with its disk, of a second host, and of all with an archive's disk; a freeze | No violation in 2,427 acknowledgements and 2,194 reads. 144 records complete, 12 lost | With the first three partitions of the next row too: none in 2,589 and 2,195. 138 complete, 30 lost |
| The same with partitions of 8 to 10 s (seed 740000): the simulator's host; it and the other gateway's; it and one rack; a simulator's host with a gateway; both archives' hosts; one direction; no majority | No violation in 2,418 acknowledgements and 2,056 reads. 120 records complete, 30 lost. The clients reached every side | |
| The mission on five machines. All lost power, and the simulator's never returned | The undisturbed digest; both checkers pass | The same |
| A cascade of five stations with a partition | One host, to the end: the four others pass with the digest of one machine, `e6ea2490`, and 1,195 complete records. The fifth was still waiting for a majority 100 s later | Two hosts, station 1's among them, for 8 s: all five pass with that digest |

On five machines, each lost record's run had ended within 283 ms of the trigger, before its last sample. While both gateways' hosts are in the minority, nothing is
acknowledged. The majority's new run then has two controllers for each unit, which cannot start, so the bridges held for 1,153 cycles until the
partition ended. That run is `outside`, and `down` exits with status 1.

At about commit 4be40dc, with the fix of the [fifth review](#fifth-review) (commit 5a5a8c9) applied. The machines were virtual, with 4 or 8 cores.

| Runs | Result |
|---|---|
| The mission, 724 processes | Both checkers pass all eight promises. Each sample of the 239 complete records agrees with the machine |
| Live, seed 720000, 724 processes, within the premise | Both pass all eight: 9,242 ms, 2,445 attempts, 799 quorum reads, 66,381 displayed setpoints. 435 records complete, 45 lost to faults, none pending |
| The same directory after the killed run, beyond the premise | No `fail`: 7,972 ms, 1,552 attempts, 474 records complete, 6 lost, none pending. Both give `outside` for `freshness` and `liveness`. All 910 complete records download unchanged |
| Random, seeds 720000 to 720319; 48 more with the example plug-in; 48 with ESST1A, PSS2A, a governor and ratings | Equal verdicts, except the audit's error in seed 720243 |
| 400 random plants from seed 720000 | 205 `fail`, 4 `outside`, 7 `undecided`, 184 `pass`. No false pass, after the audit's error in seed 720236 |
| A sweep of 36 points and a campaign of 144 runs, each in three shards that were killed and resumed; a bisection | Each point equals its full run, and each merge the undivided document |
| `up` on five machines with 8 units. Power loss of the simulator's host with its disk, of a second host 2 s later, and of all, with an archive's disk | No violation in 2,464 acknowledgements and 2,264 reads. 144 records complete; 6 lost, whose run ended 281 ms after the trigger. The lost history is `no_verdict` |
| The mission on five machines. All lost power, and the simulator's never returned | Recomputed with the undisturbed digest; both checkers pass |
| A cascade of five stations in `inprocess`, one lost for good | The digest of one machine, and 1,195 complete records |
| An unstable plug-in; the mission without priorities; a breach whose history was deleted | Two `fail`, and exit status 1 |
| 12 s of `wind-and-solar.toml` | `pass` by `src/checker`. The frequency is within 4 µHz of the file's, and the replay needs no file |
| A store that was overwritten while the plant was down | `store_damaged`, and the setpoint is kept |

An earlier pass with seed 710000 had the same outcome for the live runs and the batches. Its five machines were also frozen: 3,963
acknowledgements and no violation. Neither pass partitioned the machines. After `up --foreground`, `down` returns the
verdict's exit status but does not print the verdict.

At commit 29c1f70, after the last fixes and the [fourth review](#fourth-review):

| Runs | Result |
|---|---|
| `pytest tests/audit` | 77 tests pass |
| The mission, 724 processes | Both checkers pass all eight promises |
| Live, seed 604, 724 processes, `--jobs 8`, within the premise | Both pass all eight: 4,123 ms, 1,013 attempts, 236 records complete, 4 lost to faults and 240 still `pending` |
| The same directory after the killed run, beyond the premise | No `fail`: 4,007 ms, 990 attempts. All 480 of this run's records were still `pending`, so it says little about `records`. Both give `outside` for `freshness`, `voltage` and `liveness` |
| Random, seeds 540000 to 540599 | No `fail`. Both give `outside` for `freshness` in 252 runs, `voltage` in 159, `setpoint` in 25 and `liveness` in 1. `src/checker` alone gives it for `liveness` in seed 540043, where all four controllers were isolated |
| Three virtual machines, seed 7403, with the placement and host faults described below and five grid faults | Both pass all eight: 10,000 ms, 1,966 requests acknowledged and 2 `unknown`, 60 records in both archives, no missed cycle. The replay has the same digest |
| The mission as stored by version 0.1.0, and by a later build with store format 1 (at commit 4dbee0b) | `check` passes with the stored digest, and each of their per-cycle, request, record, alarm and event tables exports byte for byte as before |
| A 2-unit plant of each of those builds, killed under load (at commit 4dbee0b) | It starts with every acknowledged setpoint and all 33 confirmed records. No build can export a killed run of 0.1.0 |

Four earlier commits had 3,000 other seeds. Their one `fail` was the audit's own error, in seed 500897.
At commit 3e1df1f, the three machines passed with seed 7402, but the replay had another digest, by the documented exception:
the real disk kept the setpoint of the last cycle before the power loss, which changed three rows of a joining controller.

At commit 3f22989:

| Runs | Result |
|---|---|
| `pytest tests/audit` | 68 tests pass |
| The mission, 724 processes | Both checkers pass all eight promises |
| Live, seed 403, 724 processes, `--jobs 8`, within the premise | Both pass all eight: 9,314 ms, 2,432 attempts, 358 records complete and 122 lost to faults |
| The same directory after the killed run, beyond the premise | No `fail`: 5,946 ms, 1,343 attempts; the last trigger's 240 records were still `pending`. Both give `outside` for `freshness` and `voltage`, and the audit also for `liveness` |
| Random, seeds 42000 to 42399 | No `fail`. Both give `outside` for `freshness` in 177 runs, `voltage` in 114 and `setpoint` in 14. The audit alone gives it once for `setpoint` and once for `liveness` |
| Three virtual machines, seed 7303 | Both pass all eight: 8,000 ms, 1,554 acknowledgements, 48 records, no missed cycle |

Seeds 31000 to 31399, two commits earlier, had no `fail` and three such differences. In one, all four controllers were paused,
so no peer could declare a death. In two, a controller lost its samples within 100 cycles of a restart; `src/checker` leaves it
out of the quorum for that whole time, although it had rejoined.

The machines ran 2 units with `peerex host`, four grid faults and 200 scripted requests per second; `up` and its real clients need
one machine. One had rack 1 and `archive2`, and lost power twice, the second time with its disk. Another had rack 2 and
`gateway2`, and was partitioned. The same faults with seed 7302 had given a false `fail`: `src/checker` ignored an archive's
copy that was wiped later, and reported `not_replicated`. That run's replay passes since the fix. The replay of seed 7303 has
another digest, by the documented exception: the real disk kept a write that was in progress, which changed three rows of a
joining controller.

For version 0.1.0, with the allowances narrowed as under [Second review](#second-review):

| Runs | Result |
|---|---|
| `pytest tests/audit` | 49 tests pass |
| The mission, 724 processes | Both checkers pass all eight promises |
| Live, 724 processes, `--jobs 8`, within the premise | Both pass all eight: 7,215 ms, 1,848 attempts, 291 records |
| The same directory after the killed run, beyond the premise | No `fail`: 5,475 ms, 1,268 attempts, 503 records in all. Both give `outside` for `freshness` and `voltage`, and the audit also for `liveness` |
| Random, seeds 100 to 299 | No `fail`. Both give `outside` for `freshness` in 86 runs and `voltage` in 50. For `setpoint`, 5 runs are `outside` in the audit and `pass` in `src/checker` |
| Random, seed 1115 | The audit still fails `rejoin`; see below |

Before those fixes:

| Runs | Result |
|---|---|
| The mission without priorities or shaping | Both fail `deadline`, `freshness`, `voltage` and `setpoint`, and pass the others |
| Live, 2 units, seeds 1 to 24 and 31 to 38 | All pass. The first 24 had 57,025 attempts in their judged runs |
| Random, seeds 100 to 499 | No `fail` from either checker |
| Random, seeds 1000 to 1119 | The audit fails `rejoin` for seed 1115, and `src/checker` does not. All four controllers are 4 ms slow, so the bridges reject every command, and a joiner starts from its own state, 0.0024 from its peers' integrator |
| 27 single faults at 20 phases of a cycle, during a grid fault | No missed cycle; at most 0.0016% from the twin |
| SIGKILL and SIGSTOP of each role, with both transports | All 20 are in the report, and `replay.toml` gives the same digest |

## Wrong guesses in the audit

Each of these first appeared as a failure, and the audit was changed.

- `deliveries` also counts the messages of faulted nodes, so a shortfall alone is no breach.
- Waveforms are in per unit of the RMS value, and a NaN sensor's complete record rightly has missing-value marks.
- A record that the start of the plant shortens begins at its unit's phase, not at 0.
- A booted bridge has no value to hold, so it needs no alarm during its 100 cycles to rejoin.
- A peer whose frames reach neither the joiner nor any bridge cannot be matched, and drives nothing.
- `moved_by_other_unit`: 35 of 200 two-unit runs beyond the premise failed `voltage` in the unit without a fault. They
  count as `outside` if the other unit has an excursion beyond its premise within 1.5 s. This is a deviation from the
  promise's words, not a correction.

## Second review

A second reading of the audit's code, independent of its writing, found three of these allowances wider than their
reasons. Each was narrowed.

| Allowance | Was | Is |
|---|---|---|
| Missing-value marks | During any `sensor_fault` or `clock_error` | During a `nan` fault |
| No alarm while a bridge has no command | Also for 100 cycles after any pause | In its first 100 cycles after a boot |
| `moved_by_other_unit` | Any deviation from the twin | At most the other unit's deviation |

## Third review

A later reading, again independent of the writing, covered each replaced test, changed allowance and changed fault since
version 0.1.0. Most were as strict or stricter. These were not, or needed a judgement:

| Change | Judgement | Outcome |
|---|---|---|
| A restart test turned off the new step limiter | It hid a regression. With the defaults, a restart during a step to 1.05 pu left the twin by 1.62%, against the test's 1% and 0.21% before; to 1.1 pu, by 5.9% | The controller was fixed, and the test has both settings |
| A port dropped the duplicates that overloaded its link | It softened the fault. Ratios 0.3, 0.5 and 0.7 kept their latencies, but ratio 1 went from 2,142 µs to 101 µs | Reverted; the overload is a known failure |
| `src/checker` ignored `superseded` reports in a plant without retention | Unlisted | Fixed |
| A controller is unhealthy for 1 cycle after a clock step while its policer refills | Wider, but within the 10 cycles to rejoin, and tested on both sides | Accepted |
| `trigger_missed` is accepted after a fault of another sensor | The promise asks only for a reason, and the ring is bounded | Accepted. The audit requires the outage to last the ring's whole reserve |
| A protective trip within 1 s of a breach of the premise stays `outside` | The trip is permanent, and its cause is beyond the premise | Accepted |
| A probe's round trip follows the timing | Unchanged in the reference plant | Accepted |
| The duplicates of babble have a policer bucket of their own | No real policer can tell duplicates apart, but the model never charged them to their flow | Accepted as a property of the model, not a fix of the plant |
| The larger search of `spec/start.pml` has a standstill of 3 cycles, not 4 | Weaker, and no reason was recorded | It passes with 4, and now has 8; see [Model coverage](model-coverage.md) |
| The second review's three narrowings | All are stricter. The first had no test. The third let a missing row, or a breach by the twin itself, be excused | Tested; neither is excused now |

Two of the audit's own failures in that round were wrong guesses:

- The new comparison of state components failed in 3 of 400 runs. In each, a setpoint reached the peers in the cycle of the
  joiner's first command. In that case alone, the audit now compares the cycle before.
- `moved_by_other_unit` counted its 1.5 s from the start of the other unit's excursion, which in seed 20071 lasted 1.56 s.
  It now counts from the end. This widens the allowance.

## Fourth review

Denser fault schedules led to nine new allowances in `src/checker`. For each, the new nodes ran its scenario and the
earlier checker judged the run. Each alarm was false or, in the first two rows, a case of the stated exception for several
lost disks. But five allowances were wider than their reasons: a synthetic history with a true breach passed. All five were
narrowed, and `tests/checker/allowance_test.cpp` tests both sides of each limit.

| Allowance | What it also excused | Now |
|---|---|---|
| An erasure beside a driving controller that reaches no peer | An old setpoint 90 ms after a cut of 1 ms | Only if a peer starts during the cut or within 5 cycles of it |
| A store that is lost in the cycle before a start still counts | Nothing | Accepted |
| The time to start begins a round after two bridges babble | Slow bridges and any traffic class. At 64 phases, babble of the control class needed it in 30 of 128 runs, other classes in 0 of 384, and `slow` in 0 of 192 | Only the control class |
| A cut in the last cycle of a bridge's time to rejoin | Nothing | Accepted |
| A peer with a wrong clock that has just stopped | A clock that is 11 µs early | Only a late clock |
| A slow peer that catches up | 21 cycles of a peer that drove throughout | Only if its delayed frames do not show it driving |
| A witness is due 2/3 of a cycle before a command | Nothing | Accepted |
| Concurrent attempts explain an expired request's value | The very version that the expired request's reply named | Only a version in no reply |
| An unreported higher version after a lost disk | Nothing | Accepted |

Three later corrections were accepted, each with a test of its limit: a breach of the premise that begins exactly at a firing,
a witnessed peer that stopped before a start, and one derivation of a trip beyond the premise instead of two.

The step interval, a new input of the nodes, leaves clock steps and pauses as hard as they were. It eases drift, because
a bad oscillator would move both time bases. `docs/guarantees.md` now states that as an assumption.

Each difference between the two checkers was diagnosed. The two changes that relax the audit had a second reading.

| Seeds | Difference | Outcome |
|---|---|---|
| 77127 | The audit failed `rejoin`. It ignored a peer on a lossy path, whose state the joiner had received and matched within 0.0012 | The audit counts a peer whose state arrived |
| 500897 | The audit failed `freshness`. A bridge became healthy during the start after an outage, so its misses seemed to begin within the premise | They begin at the first miss |
| 31171, 31299 | `src/checker` left a rejoined controller out of the quorum for 100 cycles, and gave `pass` for `outside` | Fixed |
| 500217, and the live runs | `src/checker` skipped a death that no peer could observe, and gave `pass` for `outside` | Fixed |
| 520145, 520317 | All four controllers were isolated. `src/checker` takes that for a death and gives `outside`; the audit counts only crashes and pauses | Left: `src/checker` is the stricter |
| 510483 | `src/checker` counts a bridge's 100 cycles from the end of any fault that overlaps its crash, and the audit from its boot | Left: the promise's words allow both |

The audit's last two relaxations of the third review had had no second reading. The match in the previous cycle was as narrow
as its reason, but untested. The late trigger was too wide: it excused a loss although a sensor in reach had recorded that
trigger. It no longer does.

## Fifth review

It covers sweeps, plug-ins, profiles, the new models and several machines. These readings were written from the promises and the manual, before any source of the first checker was opened.

| Promise | Reading | Evidence |
|---|---|---|
| `pass` is a healthy plant | No row of a unit that passed has a trip, a rotor beyond 180°, or 5% overspeed. Its last second is within 1% and 0.001. If the same run simply continues, the unit stays so | The `machines` table of the run, and of a continuation |
| A record is never silently truncated | Every sample of all eight channels is what the machine did at that instant. A download is that file. None stays pending | Downloads, against `machines` |
| An acknowledged setpoint is never reverted | No later read on any interface shows an older one unless it is marked stale | HTTP, Modbus and command-line replies |
| A sweep's point is a run | Its command gives the same digest and verdicts, whatever it shared with other points. A margin is negative exactly with a breach. A bisection's two values really pass and fail | Full runs of the printed commands |
| Shards and `--resume` lose nothing | Merged, killed or resumed, the document is that of one undisturbed job. With a part missing it is never `pass` | The documents |
| A plug-in is replicated like a built-in law | The eight promises are judged as without it, and an unstable law does not pass | Both checkers |
| A profile excuses its own size | The source follows the file. Noise, however frequent, hides no growing oscillation | `machines`, against the file |
| A lost simulator is recomputed | The verdict and digest are the undisturbed run's, with every record | The survivors' reports |
| A plant on several machines | One register for each unit through every takeover. Each confirmed trigger has six outcomes, and a complete record stays so. Unchecked history is never `pass` | The clients' record, and `runs.json` |

### A run that ended during a growing swing passed

Of 1,998 random plants, 927 passed `voltage`. Continued for 40 s, 12 of those swung without decay, up to 37% of the
voltage. Eleven, among the 555 that were continued whatever their notes, had `Stability not tested`, but the runs of several showed the swing: in seed 181430 the power's grew from
3.0% to 3.3% in 6 s. Seed 181055 had no note. Its governor held a limit cycle of 11% of the power, with a speed
of 0.094% against the band of 0.1%. A breach needs five periods above the allowance, and a short run has too few.

| Rule for `undecided` at the end of a run | Of the 12, no longer `pass` |
|---|---|
| The swings above the allowance have not lost a tenth in each of the last two periods | 3. The decaying allowance still covered the others |
| Also the swings above the noise since the allowance last rose (chosen) | 6, with seed 181055 |

Of the other six, one is the audit's error: a high gain amplified noise in the field voltage. In three the swing was at
most twice the noise limit, one had a noisy profile, and in seed 182910 a swing of 0.5% of the voltage is still missed.
All keep the note, and `plants` does not continue a run that has it. The mission's verdict and digest are unchanged. Of a
campaign's 56 passes, one became `undecided`; 21 durations of a healthy plant of six units still pass.

Seed 710004 then passed without a note. Its profile forced swings until the end, so they left the band, and hid a limit
cycle of 6% of the power. No rule can separate the two within the run. The summary now says that such a profile leaves stability untested.

### The audit's wrong guesses

| Seeds | Difference | Outcome |
|---|---|---|
| 911022, 911034, 916036, 716011, 716019 | The audit failed `liveness`: a death was declared 2.1 to 4.8 ms after the end of a cut of over 140 ms | Commit f4528c2 declares the first three within 2 ms, with background frames that wait 350 µs. At 1,875 µs a probe's round trip is 6 cycles, which the manual states. The audit now allows that only without a control flow and after an outage of 100 cycles. Both limits are tested |
| 720243 | The audit failed `rejoin`. Three joiners matched their peer exactly, and in their first command applied a newer setpoint that they held | The audit compares the cycle before in that case too. Both sides are tested |
| 720236 | `plants` found an unsettled speed | It had ignored the profile's frequency |
| 710173 | The audit alone gave `outside` for `setpoint`: all sensors were wrong, so no controller drove | Left: `src/checker` counts those controllers as unhealthy, as the manual says |
| 710305 | `src/checker` alone gave `outside` for an undeclared death beyond the premise | Left: it is the stricter |
| A live run | The new comparison rejected the field voltage just before a grid fault | The bridges fire between the row and the fault, so that channel is not compared in a cycle with a switching |

### Changes to the first checker and to tests, from commit 4b2eaeb to 4be40dc

| Change | Judgement |
|---|---|
| No allowance for a full table of 24 triggers | Stricter. Both former known failures run without a `records` breach |
| A joiner may match an older cycle only if it hears a driving peer | Stricter |
| An id that was entered anew may return to its first version | Wider, from `fail` to `outside`. It needs the stated loss of two stores, and a version in no reply is still refused where the first had one. No defect is covered |
| Speed against the grid's frequency; neighbours weighted by rating | The same without a profile or ratings |
| A profile's recent span is an allowance, and a change of 1% a cause | Proportional and decaying. It hid seed 710004, which now has the note |
| A stopped twin makes `voltage` `undecided` | Wider: the band is then not judged. It cannot pass, and trips are still found |
| Records are read through `StoredRun`; margins | The same checks. The scale of a rated channel comes from a function that the archive uses too; the audit derives it anew |
| Four regressions' `expect` lines; one window of 5 ms became 9 ms | They show that the situation is reached, and follow the protocol fixes. No promise's limit, seed or fault changed |
| Any host may win a takeover in the console test; any two of the majority may recompute | Wider, but each preference has a new deterministic test |
| Counterexamples of the start model keep to replayable cycles | Stricter: the variants must still fail, and the correct model is searched as before |
| The schedule test's batched groups became delayed remote steps; real Slurm replaces a mock | As strict or stricter |
| The clients' record on several hosts | Stricter: a lost record needs the end of its run |

## Sixth review

### The manual's setpoint section, read before any code

It had 66 lines and 866 words. The reader wrote down three explanations, and then compared them with `spec/setpoint.pml` and the code.

| Question | Explanation | Outcome |
|---|---|---|
| How is a setpoint acknowledged? | The gateway reads three controllers, picks a higher version, binds it to the id on three disks, and writes it. It acknowledges on all four, or on three that saw it in 3 witnesses | Right, but it took a witness for a message between controllers. The term is defined only at the top of the page |
| Why can a retry not replace a newer setpoint? | The id's version is fixed before any write, and controllers keep the highest. An id that was never bound gets a new version | Right. The exception had to be inferred, and now follows the rule |
| What happens after a lost disk? | As after any boot: a new epoch, and a copy of two peers' bindings. The setpoint comes from the peers | Right, but a guess: the section never said "lost disk". It missed that a joiner must match before it drives, and that a second loss during the copy can erase ids |

"Two peers that have", "two others suffice" and "take for 50 cycles" were unclear too. The section now has 68 lines and 942 words.

### A gain that amplifies noise

Seed 730238 has an ESST1A with `ka` 4568. Sensor noise swings its field voltage by 5 to 8 pu, and by 0.003 pu without noise. The terminal
voltage swings by 0.18 to 0.26%, around the limit of 0.2%. The run of 8 s passes without a note; at 48 s, `src/checker` finds 11 such swings in a row
at 36,865 ms and gives `fail`. The fifth review called a like case the audit's error, but no engineer would accept this field voltage. No clause judges it.
That is not fixed; the manual now says so.

### Changes to the checker and to tests, from commit 4be40dc to c66bfc5

| Change | Judgement |
|---|---|
| `undecided` for a final swing (5a5a8c9) | Stricter: it only turns `pass` into `undecided` |
| The audit's `is_heard` | Wider: `false_death` is waived for an observer without a control flow, if the subject was unreachable for 100 cycles until 6 before. That is within the manual's exception, and both limits are tested |
| The audit's `matches_components` | It compares the cycle before instead, and only if the joiner alone has just taken a newer version. The tolerance is the same, and a mismatch in that cycle still fails |
| Acknowledgements of `peerex setpoint` match a row of either gateway | Needed, since the command chooses it. The version is still compared. Such a row is counted apart from those of HTTP clients, whose values differ |
| Every sample of eight channels replaces every 11th of one | Stricter, except in a cycle with a trip or an unknown instant of switching: 0.05 pu around the adjacent rows, where it was 0.01 pu |
| Three altered runs also expect `records.false_complete` | Stricter |
| `BalanceWork` has 7 units for 4, and 4 for 1 | The cost model changed. The values are still exact, and the old input now expects no division |
| A cleared alarm is tested by filling both entries | As strict, without the accessor |
| The process limit with 4 units and 4 jobs; forks amid random faults | Stricter |
| Keyword arguments of pymodbus, tshark as an ordinary user, SIGKILL for Slurm's daemons | No assertion changed |
| A joiner matches a late peer's published state (e7c8c85) | Of 192 variants of the failure, with other seeds, instants of the cut and writes, 48 breached `state_mismatch` before and none after |
| An erased id in the order of the replies (c66bfc5) | Wider, by the same test of lost disks. Of six variants, the two in which the id survives still pass, and the others are `setpoint_erased` |

The audit knows no `setpoint_erased`, so it still gives `fail` for that last regression.

## Limits

The audit takes the exported tables on trust, apart from the replies, the record files and one capture. It supports the
reference topology. It waits 200 cycles for a reply, where the manual allows 100. It does not time the repair of one archive from the other.
It checks samples to 0.005 pu, ten times the sensors' noise, and within 0.05 pu of the adjacent rows in a cycle with a
switching. Its envelope knows no grid profile, and weights all units equally. Of a killed run it judges only
what was confirmed to clients. The seed
fixes the live workload's choices, but not their timing.
