"""Shows that each clause of the independent checker fails when the evidence of a correct run is altered."""

import pickle
import shutil
from dataclasses import replace

import pytest

from .checker import check_unit, collect_violations
from .evidence import Event, Run, UnitHistory
from .scenarios import SHORT_RECORDS, run_scenario
from .setpoint_promise import parse_attempt

EVENTS = [
    {"type": "setpoint", "target": "u01", "at_ms": 20, "value_pu": 1.001, "request_id": "first"},
    {"type": "setpoint", "target": "u01", "at_ms": 60, "value_pu": 1.002, "request_id": "second"},
    {"type": "trigger_record", "target": "u01", "at_ms": 120},
    {"type": "isolate", "target": "u01.c2", "at_ms": 150, "duration_ms": 50},
    {"type": "crash", "target": "u01.c3", "at_ms": 450, "duration_ms": 50},
]


@pytest.fixture(scope="module")
def original_unit(tmp_path_factory):
    directory = tmp_path_factory.mktemp("audit") / "run"
    run_scenario(directory, EVENTS, ["duration_ms=600", "plant.unit_count=1", *SHORT_RECORDS])
    yield UnitHistory(Run(directory), "u01")
    shutil.rmtree(directory)


@pytest.fixture
def unit(original_unit):
    return pickle.loads(pickle.dumps(original_unit))


def list_violations(unit, attempts=()):
    return collect_violations(unit.run, [check_unit(unit, list(attempts))])


def list_failed_clauses(unit, attempts=()):
    return {f"{item.promise}.{item.clause}" for item in list_violations(unit, attempts) if item.must_hold}


def test_unaltered_evidence_passes(unit):
    assert list_violations(unit) == []
    assert list_violations(unit, map(parse_attempt, unit.run.setpoints)) == []


@pytest.mark.parametrize("clause, table, cycles, changes", [
    ("deadline.count", "deliveries", [100], {"max_latency_us": "400.1"}),
    ("deadline.count", "deliveries", [100], {"expected_count": "67", "delivered_count": "67"}),
    ("freshness.missed", "u01.b1", [160], {"held": "1"}),
    ("order.hold_without_alarm", "u01.b1", [100], {"held": "1"}),
    ("order.hold_changed_value", "u01.b1", [100], {"held": "1"}),
    ("order.out_of_order", "u01.b1", [100], {"command_cycle": "98"}),
    ("order.stale_sample", "u01.b1", [100], {"sample_cycle": "97"}),
    ("order.unpublished_value", "u01.b1", [100], {"command": "0.5"}),
    ("order.fired_late", "u01.b1", [100], {"time_us": "100005"}),
    ("setpoint.older_than_acknowledged", "u01.c1", range(55), {"setpoint_version": "0", "setpoint_pu": "1"}),
    ("setpoint.version_decreased", "u01.c1", [100], {"setpoint_version": "0", "setpoint_pu": "1"}),
    ("setpoint.wrong_value", "u01.c1", [100], {"setpoint_pu": "1.001"}),
    ("rejoin.command_while_joining", "u01.c1", [100], {"state": "joining"}),
    ("rejoin.state_mismatch", "u01.c2", range(200, 212), {"integrator": "0.3"}),
    ("rejoin.component_mismatch", "regulators", range(200, 212), {"state_17": "nan"}),
    ("rejoin.component_mismatch", "regulators", range(200, 212), {"time_us": "0"}),
    ("rejoin.slow_rejoin", "u01.c2", range(200, 211), {"state": "joining", "command": ""}),
])
def test_altered_row_fails(unit, clause, table, cycles, changes):
    for row in unit.node_rows.get(table) or getattr(unit, table):
        if unit.get_cycle(row) in cycles:
            row.update(changes)
    assert clause in list_failed_clauses(unit)


@pytest.mark.parametrize("receiver, latency_us, expected", [
    ("u01.c1", "401", {"deadline.late"}), ("u01.c1", "", {"deadline.lost"}), ("u01.c2", "", set())])
def test_delivery_failure_counts_only_between_healthy_nodes(unit, receiver, latency_us, expected):
    unit.delivery_failures.append(dict(time_us="160050", sender="u01.s1", receiver=receiver, latency_us=latency_us))
    assert list_failed_clauses(unit) == expected


@pytest.mark.parametrize("clause, alter_attempts", [
    ("refused_or_unrequested", lambda first, second: [first, replace(second, result="refused", version=None)]),
    ("reply_not_in_history", lambda first, second: [first, second, replace(second, value_pu=1.003)]),
    ("reply_not_in_history", lambda first, second: [first, second, second]),
    ("reply_not_in_history", lambda first, second: [first, replace(second, version=second.version + 1)]),
    ("refused_and_acknowledged", lambda first, second: [first, replace(second, result="refused"), second]),
    ("refused_or_unrequested", lambda first, second: [
        first, *(replace(second, result=result, version=None) for result in ("refused", "unknown"))]),
    ("invalid_acknowledged", lambda first, second: [first, second, replace(second, value_pu=1.2)]),
    ("version_not_newer", lambda first, second: [replace(first, sent_time=1e6, replied_time=2e6), second]),
    ("retry_changed_version", lambda first, second: [first, second, replace(first, version=second.version + 1)]),
    ("retry_refused", lambda first, second: [first, second, replace(first, sent_time=1e6, result="refused")]),
    ("older_than_acknowledged", lambda first, second: [replace(first, is_from_earlier_run=True), second]),
    ("lost_in_restart", lambda first, second: [replace(first, is_from_earlier_run=True, version=None), second]),
])
def test_altered_client_record_fails(unit, clause, alter_attempts):
    assert f"setpoint.{clause}" in list_failed_clauses(unit, alter_attempts(*map(parse_attempt, unit.run.setpoints)))


@pytest.mark.parametrize("protocol, named_index, expected", [
    ("iec104", 0, set()), ("iec104", 1, {"setpoint.not_acknowledged"}), ("http", 0, {"setpoint.not_acknowledged"})])
def test_only_an_execution_after_a_newer_setpoint_may_expire(unit, protocol, named_index, expected):
    request_id = f"px-{unit.run.setpoints[named_index]['version']}-gateway"
    unit.run.setpoints.append(unit.run.setpoints[1] | {
        "request_id": request_id, "value_pu": "1.003", "sent_us": "100000", "replied_us": "110000", "result": "unknown",
        "reason": "request_id_expired"})
    *attempts, expired = map(parse_attempt, unit.run.setpoints)
    assert list_failed_clauses(unit, [*attempts, replace(expired, protocol=protocol)]) == expected


@pytest.mark.parametrize("error, expected", [(0.0019, set()), (0.0021, {"rejoin.component_mismatch"})])
def test_opposite_component_errors_do_not_cancel(unit, error, expected):
    for row in unit.regulators:
        if row["node"] == "u01.c2":
            row.update(state_4=str(float(row["state_4"]) + error), state_17=str(float(row["state_17"]) - error))
    assert list_failed_clauses(unit) == expected


@pytest.mark.parametrize("changes, expected", [
    ({"voltage_pu": "1.0115", "twin_voltage_pu": "1.0115"}, {"records.false_complete"}),
    ({"voltage_pu": "1.0125", "twin_voltage_pu": "1.0125"}, {"voltage.out_of_band", "records.false_complete"}),
    ({"voltage_pu": "1.0019", "twin_voltage_pu": "1"}, set()),
    ({"voltage_pu": "1.0021", "twin_voltage_pu": "1"}, {"voltage.twin_deviation"}),
    ({"speed_deviation_pu": "0.0011"}, set()), ({"speed_deviation_pu": "0.0013"}, {"voltage.undamped_oscillation"}),
    ({"speed_deviation_pu": "0.051"}, {"voltage.overspeed"}),
    ({"rotor_angle_rad": "3.1"}, set()), ({"rotor_angle_rad": "3.2"}, {"voltage.lost_synchronism"}),
    ({"trip_mask": "1"}, {"voltage.tripped"})])
def test_altered_machine_row(unit, changes, expected):
    unit.machines[100].update(changes)
    assert list_failed_clauses(unit) == expected


def test_faults_beyond_the_premise_excuse_a_displaced_unit(unit):
    unit.machines[170].update(voltage_pu="1.013")
    assert "voltage.out_of_band" in list_failed_clauses(unit)
    unit.run.events.append(Event("pause", "u01.c1", 160000, 161000, {}))
    assert "voltage.out_of_band" not in list_failed_clauses(unit)


@pytest.mark.parametrize("amplitude_pu, expected", [
    (0.002, set()), (0.004, {"voltage.undamped_oscillation", "records.false_complete"})])
def test_voltage_that_keeps_swinging_fails(unit, amplitude_pu, expected):
    for index, row in enumerate(unit.machines[100:]):
        row["voltage_pu"] = row["twin_voltage_pu"] = str(1.002 + amplitude_pu * (-1) ** (index // 20))
    assert list_failed_clauses(unit) == expected


@pytest.mark.parametrize("updated_controllers, ages, expected", [
    ("134", [0], False), ("2", [0], False), ("", [0], True), ("134", [0, 1], True), ("2", [0, 1], True)])
def test_only_a_new_setpoint_moves_the_match_to_the_previous_cycle(unit, updated_controllers, ages, expected):
    first_cycle = min(cycle for cycle in unit.index_commands()["u01.c2"] if cycle >= 200)
    for node, rows in unit.index_commands().items():
        if node[-1] in updated_controllers:
            rows[first_cycle]["setpoint_version"] += "0"
    for row in unit.regulators:
        if row["node"] == "u01.c2" and first_cycle - unit.get_cycle(row) in ages:
            row["state_17"] = "1"
    assert ("rejoin.component_mismatch" in list_failed_clauses(unit)) == expected


@pytest.mark.parametrize("peer_mask, expected", [("13", set()), ("12", {"rejoin.component_mismatch"})])
def test_peer_on_a_lossy_path_counts_only_if_its_state_arrived(unit, peer_mask, expected):
    unit.run.events += [Event("link_noise", f"u01.c1/{lan}", 190000, 220000, {"loss_ratio": 0.3}) for lan in "ab"]
    for row in unit.regulators:
        if row["node"] in ("u01.c3", "u01.c4") and unit.get_cycle(row) < 220:
            row["state_17"] = "1"
    for row in unit.node_rows["u01.c2"]:
        row["peer_mask"] = peer_mask
    assert list_failed_clauses(unit) == expected


@pytest.mark.parametrize("lans, end_cycle, expected", [("ab", 330, False), ("ab", 331, True), ("a", 330, True)])
def test_bridge_that_becomes_healthy_after_an_outage_has_the_same_time_to_resume(unit, lans, end_cycle, expected):
    unit.run.events += [Event("switch_reboot", f"{lan}.room", 300000, 320000, {}) for lan in lans]
    unit.run.events.append(Event("disk_fault", "u01.b1", 290000, 315000, {}))
    for row in unit.node_rows["u01.b1"]:
        if 301 <= unit.get_cycle(row) < end_cycle:
            row["held"] = "1"
    assert ("freshness.missed" in list_failed_clauses(unit)) == expected


@pytest.mark.parametrize("end_us, lost_count, expected", [
    (1.11e6, 5, {"records.unexplained_loss"}), (1.12e6, 5, set()), (1.12e6, 4, {"records.unexplained_loss"})])
def test_only_a_cut_for_the_whole_ring_reserve_excuses_a_missed_trigger(unit, end_us, lost_count, expected):
    unit.run.events += [Event("link_down", f"u01.s6/{lan}", 0, end_us, {}) for lan in "ab"]
    for row in unit.run.records[:lost_count]:
        row.update(state="lost", reason="trigger_missed")
    assert list_failed_clauses(unit) == expected


def test_one_working_archive_forbids_not_archived(unit):
    unit.run.events.append(Event("crash", "archive1", 0, 600000, {}))
    unit.run.records[0].update(state="lost", reason="not_archived")
    assert list_failed_clauses(unit) == {"records.unexplained_loss"}


@pytest.mark.parametrize("mode, expected", [("nan", set()), ("frozen", {"records.false_complete"})])
def test_only_a_nan_fault_excuses_a_missing_value(unit, tmp_path, mode, expected):
    unit.run.directory = shutil.copytree(unit.run.directory, tmp_path / "run")
    unit.run.events.append(Event("sensor_fault", "u01.s1", 0, 600000, {"mode": mode}))
    for path in unit.run.directory.glob("nodes/archive?/records/u01_s1_*.dat"):
        data = path.read_bytes()
        path.write_bytes(data[:8] + b"\x00\x80" + data[10:])
    assert list_failed_clauses(unit) == expected


def test_pause_does_not_excuse_a_hold_without_alarm(unit):
    unit.run.events.append(Event("pause", "u01.b1", 300100, 300200, {}))
    next(row for row in unit.node_rows["u01.b1"] if unit.get_cycle(row) == 310).update(held="1", command="")
    assert "order.hold_without_alarm" in list_failed_clauses(unit)


def test_unanswered_request_fails(unit):
    unit.run.setpoints[1]["result"] = "unknown"
    assert list_failed_clauses(unit) == {"setpoint.not_acknowledged"}


@pytest.mark.parametrize("crash_us, expected_clauses", [(5000, {"setpoint.not_acknowledged"}), (10500, set())])
def test_unanswered_attempt_explains_an_expiry_only_if_its_gateway_can_have_read_it(unit, crash_us, expected_clauses):
    row = unit.run.setpoints[0] | {"request_id": "retried", "version": "", "result": "unknown"}
    unit.run.events.append(Event("crash", "gateway2", crash_us, 20000, {}))
    unit.run.setpoints += [
        row | {"gateway": "gateway2", "sent_us": "10000", "replied_us": "", "reason": ""},
        row | {"gateway": "gateway1", "sent_us": "480000", "replied_us": "490000", "reason": "request_id_expired"}]
    assert {clause for clause in list_failed_clauses(unit) if clause.startswith("setpoint")} == expected_clauses


def test_altered_alarms_fail(unit):
    unit.run.alarms = [dict(time_us="100550", observer="u01.c1", subject="u01.c4", alarm="node_dead", active="1")]
    assert list_failed_clauses(unit) == {"liveness.false_death", "liveness.undetected_death"}


@pytest.mark.parametrize("observer, start_ms, end_ms, is_false", [
    ("gateway1", 190, 294.1, False), ("gateway1", 190, 293.9, True), ("gateway1", 200, 296, True),
    ("u01.c1", 190, 296, True)])
def test_only_a_probing_observer_may_miss_a_return(unit, observer, start_ms, end_ms, is_false):
    unit.run.events.append(Event("isolate", observer, 1000 * start_ms, 1000 * end_ms, {"from": "u01.s1"}))
    unit.run.alarms.append(dict(time_us="300000", observer=observer, subject="u01.s1", alarm="node_dead", active="1"))
    assert any(item.clause == "false_death" for item in list_violations(unit)) == is_false


@pytest.mark.parametrize("clause, alter_rows", [
    ("no_trigger", list.clear), ("no_outcome", list.pop),
    ("unexplained_loss", lambda rows: rows[0].update(state="lost", reason="source_unreachable")),
    ("false_complete", lambda rows: rows[0].update(path=rows[1]["path"])),
])
def test_altered_record_table_fails(unit, clause, alter_rows):
    alter_rows(unit.run.records)
    assert list_failed_clauses(unit) == {f"records.{clause}"}


@pytest.mark.parametrize("archives, alter_data", [
    ("archive?", lambda data: data[:-24]),
    ("archive?", lambda data: data[24:48] + data[:24] + data[48:]),
    ("archive?", lambda data: data[:8] + bytes(16) + data[24:]),
    ("archive2", lambda data: data[:-1] + bytes([data[-1] ^ 1])),
])
def test_altered_record_file_fails(unit, tmp_path, archives, alter_data):
    unit.run.directory = shutil.copytree(unit.run.directory, tmp_path / "run")
    for path in unit.run.directory.glob(f"nodes/{archives}/records/u01_s1_*.dat"):
        path.write_bytes(alter_data(path.read_bytes()))
    assert list_failed_clauses(unit) == {"records.false_complete"}


@pytest.mark.parametrize("kind, time_us, is_excused",
                         [("overtaken", 112000, True), ("overtaken", 116000, False), ("expired", 112000, False)])
def test_only_a_notice_of_a_later_write_before_the_reply_excuses_a_timeout(unit, kind, time_us, is_excused):
    row = unit.run.setpoints[-1] | {"request_id": "old", "value_pu": "1.003", "result": "unknown", "version": "0"}
    unit.run.setpoints.append(row | {"sent_us": "110000", "replied_us": "115000", "reason": "timeout"})
    unit.run.notices.add((kind, "old", row["unit"], row["gateway"], time_us))
    assert ("setpoint.not_acknowledged" in list_failed_clauses(unit)) != is_excused
