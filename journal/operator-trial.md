# An independent trial of the console, the interfaces and the reports

A model that had written none of this code operated the plant from the manual: `up scenarios/mission.toml` at speed 0.15,
in headless Chromium at 1280x800 and 390x844, with `status`, curl, mbpoll and promtool. It then cut one trunk and the
other, crashed a unit's sensors and a gateway, and changed three units' modes. It printed the run, cascade, commissioning
and campaign reports to A4 and read them.

*Trial* means that the result was seen in that trial. *Test* means that only the named test was run or, marked †, only
found. Python tests are in `tests/system/`.

## What was wrong

| Seen | Cause | Fix | Test |
|---|---|---|---|
| A gateway that lost one unit showed its old setpoint as current for 175 cycles | It had no way to know | [Write notices](#staleness), and `age_ms` | `Status.GatewayThatLosesOneUnit…` |
| A running plant missed five kinds of breach | They need rows older than 20 s | [Carried evidence](checking-a-running-plant.md#evidence-older-than-the-lead-in) | `CarriedEvidence.*` |
| With trunk A cut, cutting B logged "a.hall/up cleared" | Dead nodes have no path alarms, and no evidence counted as good evidence | A link stays named while nothing behind it is reachable | `CutTrunkStaysNamed…` |
| The mission logged u21's voltage alarm as cleared 28 ms early | The isolated u21.c3 stopped driving | It keeps its alarms, and driving peers overrule them | `ControllersThatStopDriving…`, `DrivingPeersOverrule…` |
| "Mode in force: Voltage" with every bridge holding, and "Off" for an excited unit | Without a driver, the request was shown | The mode `none` | `test_both_cut_trunks…` |
| "6 nodes: Path down" after the trunk was back | u33.s4 crashed before it cleared them | Path alarms of a node that is declared dead do not count | `NodeThatDiesAfterAnOutage…` |
| The reboot of b.room read "9 links", and "481 path_down because gateway2/b is down" | Only links were named | The root switch is named | `test_failed_root_switch_is_named` |
| Two cut trunks that stopped every unit were a "Warning"; one cut trunk gave 40 tiles "18 device alarms" | A cause had its own priority, and tiles only counted | It ranks as its consequences; tiles name the link | `test_both_cut_trunks…`, `test_flood_is_shown…` |
| A full disk had no banner | | Added | `test_plant_keeps_regulating_on_a_full_disk…` |
| `status` printed "since -0.028 s"; `setpoint` printed "off 0 pu" | | 0, as in the console; "in force while the breaker is open" | `test_unit_without_a_store…`, `test_both_cut_trunks…` |
| `check` failed a run of history format 2 for a breaker opening without a record | That version did not promise one | The clause follows the format | `test_breaker_opening_owes_no_record…` |
| A `no_verdict` page had no scenario or date; metrics were identifiers; port loads had no limit | | Added | `test_report_without_a_verdict…`, `test_run_report_explains_itself` |
| A failing run printed on 41 sheets, with "6995." and "1" on two lines | 500 violations for each promise | Rows beyond 20 are collapsed | `test_report_of_many_breaches…` |

Four reported faults were already fixed: a flood lists nine names, the CSV link follows a failover, `breaker_closed` is
null without sensors, and clang-tidy is silent on `setpoint_envelope.cpp`.

One fix was wrong at first. Keeping the voltage alarm whenever the voltage is NaN raised it for lost voltage sensing, from
the 11 ms of 0 V before the detection. Running the cases again showed that. Only a controller without samples keeps it now.

## Staleness

| Option | Why not, or why |
|---|---|
| A frame from each unit in every 4 cycles | Steady traffic |
| Only an age on each value | True, but a client cannot tell a normal age of 40 cycles from a lost setpoint. Added as well |
| Acknowledged versions in the gateway's status | It is limited to one frame in 8 cycles, and holds 12 versions |
| The other gateway also receives the polls | Written first, and dropped: a frame does not name its unit, and 40 flows would share one window of sequence numbers |
| **A notice on the alarm topic when a write begins** | Chosen. One frame for up to 8 writes, sent a round trip before the acknowledgement can be |

At first a gateway that heard neither the unit nor the other gateway took 175 cycles, and a lost notice went unnoticed. Silence
means "no write" only if silence itself is checked, so some periodic frame is necessary.

| Option | Why not, or why |
|---|---|
| Acknowledge only once the other gateway has the notice | A dead gateway would stop or delay every setpoint |
| Stagger the statuses of a unit's 12 controllers and bridges | One every 4.2 cycles, so one dead bridge makes the unit flicker |
| All units are stale while the other gateway is silent | Losing one gateway would blind the other |
| **Numbered notices at least every 4 cycles, and polls while one is missing** | Chosen. 0.5 frames per cycle for the plant. With a gateway down, the other sends 20 polls and gets 80 answers per cycle for 40 units |

The lag is at most 4 cycles for four background polls, 13 phases and three lengths of the cut
(`Status.GatewayThatLosesAUnitAndTheOtherGatewaysNoticesSaysStale`). A notice that the network delays, and does not lose, is late by as much.

## Every other item

| Item | Result | Test |
|---|---|---|
| A 3 s short circuit is alarmed on every interface | Trial | `test_short_circuit_is_alarmed…` |
| Trip, open breaker and limiter alarms | Trial | `MachineAlarms.*` |
| Crashes keep their order and times; ten 30 ms pauses give ten rows | Trial | `CrashesAreLogged…`, `EveryShortPause…` |
| The mission's log has each outage, at most 724 nodes, and is the same on both gateways | Trial | `MissionMatchesTheHistory…` |
| The log survives a gateway's crash; a later `up` has no false "Record lost" | Test | `test_log_survives…`, `test_records_that_an_earlier_run_lost…` |
| A breach that no page watched is drawn; the deadline is alarmed | Test | `test_breach_that_no_page_watched…`, `LateControlMessages…` |
| Cut trunks are named and show no latency or load, in the report too | Trial | `test_cut_trunks_are_named…` |
| `off` is pending; each mode shows its own quantity | Trial | `test_off_is_shown…`, `test_each_mode…` |
| The worst message hop by hop; a capture of 60 ms takes 2.9 MB | Trial | `test_control_traces.py`† |
| Each report has its scenario, settings, version, date, limits and terms, and prints whole | Trial | `test_report_pages.py` |
| Both addresses, from `up` and after a failover | Trial | `test_both_addresses…` |
| Non-Latin token, refusals in words, cancelling, "Older", unknown address | Test | `test_console.py` |
| Waveform scales at 1280x800; the phone layout | Trial | `test_waveform_axes…`, `test_phone_layout…` |
| Idle Modbus connections | Test. It now moves the gateway's clock by an hour, instead of sleeping 62 s, and fails if the 60 s timeout is put back | `test_modbus_connection_outlasts…` |
| promtool; `Date`, 405, percent-decoding; the wrong and the other word order | Trial | `test_metrics_pass_promtool`, `test_gateway_protocols.py`†, `test_float_in_the_wrong…` |
| Pole slip, trips, limiter, start beyond a limiter: `outside`. Growing oscillation, thin trunk: `fail`. Ramp, pending records: `undecided`. Five small steps: `pass` | Trial | `tests/campaign/verdict_cases`† |
| `analyze` names the thin trunk and the dump that does not fit | Trial | `test_network_capacity.py`† |
| A breach before retention: `outside` from `down` and `check` | Trial | `test_verdict_covers_a_breach…` |
| Log rotation; a confirmed trigger survives a kill; EIO; a full disk; a read-only copy | Test | `test_long_running_plant.py`, `test_host_disk.py` |
| Disabled functions: 7 of 7, and six named as disabled | Trial | `test_disabled_functions…`† |
| Records step at 1500.000 ms in four units and agree with `trigger_us`; a breaker opening is recorded | Trial | `tests/nodes/records`† |
| Lost sensing peaks at 1.006 pu, and half of it at 1.004 pu with only the wrong sensors named | Trial | `lost_sensing_test.cpp` |
| `import` of Xl = X''d, with `constant_power` and a notice about the limiters | Trial | `whole_plant_test.cpp`† |
| A retry ends at the newer setpoint; three controllers of a new plant accept one | Trial | `tests/control_protocol/setpoint_test.cpp` |
| Another unit's store, and four deleted stores; the quorum read | Trial | `test_setpoint_stores.py` |
| Another `cycle_us`, `at_ms=1e12` and `--force` onto the input are refused | Trial | `test_long_running_plant.py`, `test_host_disk.py` |
| Padding to 64 bytes; the island at overspeed | Not tried | `tests/network`†, `verdict_cases/island.toml`† |

## Left as it is

- With both trunks cut, `status` gives only the first as the cause of the dead nodes.
