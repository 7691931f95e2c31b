"""Setpoint versions that lead plant time."""

import csv
import shutil
from pathlib import Path

import pytest
from background import read_report
from program import run_peerex, write_scenario

GATEWAY_RESTART = '{at_ms = 680, type = "crash", target = "gateway?", duration_ms = 20},'
GATEWAY_DISK_LOSS = '{at_ms = 680, type = "crash", target = "gateway?", duration_ms = 20, disk = "empty"},'
GATEWAY2_BOOT = '{at_ms = 25, type = "crash", target = "gateway2", duration_ms = 5},'
GATEWAY1_OUTAGE = '{at_ms = 2, type = "crash", target = "gateway1", duration_ms = 750},'
UNIT_CLOCKS_AHEAD = '{at_ms = 20, type = "clock_error", target = "u01.*", duration_ms = 200, offset_us = 5000000},'
ALL_CLOCKS_AHEAD = UNIT_CLOCKS_AHEAD.replace('"u01.*"', '["u01.*", "gateway?"]')
CLOCKS_AHEAD = UNIT_CLOCKS_AHEAD + '{at_ms = 25, type = "crash", target = "gateway?", duration_ms = 5},'
CLOCKS_BEHIND = '{at_ms = 690, type = "clock_error", target = "u01.*", duration_ms = 320, offset_us = -800000},'
UNIT_BOOT = '{at_ms = 25, type = "crash", target = ["u01.*", "gateway?"], duration_ms = 5},'
ARCHIVE_BOOT = '{at_ms = 25, type = "crash", target = "archive?", duration_ms = 5},'
SURVIVOR_RESTART = '{at_ms = 680, type = "crash", target = ["u01.s?", "archive?"], duration_ms = 20},'
# A clock error changes the order of two versions only if every node boots during it, and again between the two.
PLANT_BOOT_AHEAD = ALL_CLOCKS_AHEAD + UNIT_BOOT + ARCHIVE_BOOT + SURVIVOR_RESTART
PLANT_BOOT_BEHIND = CLOCKS_BEHIND.replace('"u01.*"', '["u01.*", "gateway?"]') + SURVIVOR_RESTART
WITH_CLOCKS_AHEAD = pytest.mark.parametrize("clock_error", [CLOCKS_AHEAD, PLANT_BOOT_AHEAD],
                                            ids=["gateway_boot", "plant_boot"])
WITH_CLOCK_ERRORS = pytest.mark.parametrize(
    "clock_error", [CLOCKS_AHEAD, CLOCKS_BEHIND, PLANT_BOOT_AHEAD, PLANT_BOOT_BEHIND],
    ids=["ahead", "behind", "plant_boot_ahead", "plant_boot_behind"])
FIRST_RESTART = '{at_ms = 4, type = "crash", target = ["u01.c[124]", "u01.b*"], duration_ms = 5},'
OTHER_NODES = '"u01.s?", "gateway?", "archive?"'
UNIT_RESTART = '{at_ms = 1000, type = "crash", target = ["u01.c[123]", "u01.b*"], duration_ms = 20},'


def run_events(events: str, expected_status: int = 1, settings: str = "",
               duration_ms: int = 1200) -> tuple[str, list[float]]:
    """Returns the verdict and the final setpoints."""
    scenario = write_scenario(f"duration_ms = {duration_ms}\nplant.unit_count = 1\n{settings}\nevent = [{events}]")
    output = run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run",
                        expected_status=expected_status).stdout
    setpoints_pu = [float(row["setpoint_pu"]) for row in export_rows("controllers")[-4:]]
    return output.partition("Verdict: ")[2].split()[0], setpoints_pu


def export_rows(table: str) -> list[dict[str, str]]:
    return list(csv.DictReader(run_peerex("export", "run", table).stdout.splitlines()))


def run_survivor_scenario(events: str, clock_error: str, duration_ms: int = 1200) -> tuple[str, list[float]]:
    """Only c4 keeps 1.003, and it is down while 1.005 is written."""
    # A c4 that boots without c3 cannot exclude that it has missed 1.005; see journal/version-time-base.md.
    outage_ms = 120 if clock_error == PLANT_BOOT_AHEAD else 2
    return run_events(events + clock_error + f"""
        {{at_ms = {outage_ms}, type = "crash", target = "u01.c3", duration_ms = {700 - outage_ms}}},""" + """
        {at_ms = 150, type = "setpoint", target = "u01", value_pu = 1.003, gateway = "gateway2"},
        {at_ms = 680, type = "crash", target = "u01.b*", duration_ms = 20},
        {at_ms = 680, type = "crash", target = "u01.c[12]", duration_ms = 20, disk = "old"},
        {at_ms = 680, type = "crash", target = "u01.c4", duration_ms = 400},
        {at_ms = 900, type = "setpoint", target = "u01", value_pu = 1.005, gateway = "gateway1", request_id = "later"}
        """, duration_ms=duration_ms)


@pytest.mark.parametrize("events", ["", UNIT_RESTART], ids=["unit_runs", "unit_restarts"])
@WITH_CLOCKS_AHEAD
def test_later_version_exceeds_a_leading_one_that_the_gateway_has_seen(events, clock_error):
    assert run_survivor_scenario(events, clock_error) == ("outside", [1.005] * 4)


@WITH_CLOCK_ERRORS
def test_later_setpoint_outlasts_a_leading_survivor_if_the_gateways_and_then_the_unit_restart(clock_error):
    assert run_survivor_scenario(GATEWAY_RESTART + UNIT_RESTART, clock_error)[1] == [1.005] * 4
    first, second = export_rows("setpoints")
    assert int(first["version"]) < int(second["version"])


@pytest.mark.parametrize("events", [
    GATEWAY1_OUTAGE + '{at_ms = 260, type = "crash", target = "gateway2", duration_ms = 500},',
    '{at_ms = 2, type = "disk_fault", target = "gateway?", duration_ms = 400, mode = "sync_error"},' + GATEWAY_RESTART,
], ids=["only_on_the_peers_disk", "first_write_fails"])
@WITH_CLOCKS_AHEAD
def test_restarted_gateway_knows_a_leading_version(events, clock_error):
    assert run_survivor_scenario(events + UNIT_RESTART, clock_error) == ("outside", [1.005] * 4)


def test_restarted_gateway_does_not_repeat_a_leading_version_that_no_quorum_shows():
    # Only c4 accepts the binding of "a". The clocks show the same cycle at the read of "b", which misses c4.
    run_events("""
        {at_ms = 20, type = "clock_error", target = "u01.*", duration_ms = 200, offset_us = 500000},
        {at_ms = 25, type = "crash", target = "gateway?", duration_ms = 5},
        {at_ms = 148, type = "isolate", target = "gateway2", duration_ms = 250, from = "u01.c1"},
        {at_ms = 150, type = "setpoint", target = "u01", value_pu = 1.003, gateway = "gateway2", request_id = "a"},
        {at_ms = 154.17, type = "isolate", target = "gateway2", duration_ms = 250, from = "u01.c[23]"},
        {at_ms = 450, type = "crash", target = "gateway?", duration_ms = 20},
        {at_ms = 640, type = "pause", target = "u01.c4", duration_ms = 50},
        {at_ms = 650, type = "setpoint", target = "u01", value_pu = 1.005, gateway = "gateway2", request_id = "b"},
        {at_ms = 900, type = "setpoint", target = "u01", value_pu = 1.003, gateway = "gateway2", request_id = "a"}
        """)
    promises = read_report("run")["promises"]
    assert {violation["clause"] for promise in promises.values() for violation in promise["violations"]} == {
        "not_controlled"}
    _, second, retry = export_rows("setpoints")
    assert (second["result"], retry["result"]) == ("acknowledged", "acknowledged")
    assert int(retry["version"]) < int(second["version"])


@WITH_CLOCKS_AHEAD
def test_survivor_whose_version_leads_plant_time_does_not_replace_a_later_setpoint(clock_error):
    assert run_survivor_scenario(GATEWAY_DISK_LOSS, clock_error)[1] == [1.005] * 4
    first, second = export_rows("setpoints")
    assert (int(first["version"]) > int(second["version"])) == (clock_error == PLANT_BOOT_AHEAD)


@WITH_CLOCK_ERRORS
@pytest.mark.parametrize("events", [
    GATEWAY_DISK_LOSS, GATEWAY1_OUTAGE + '{at_ms = 170, type = "crash", target = "gateway2", duration_ms = 500},',
], ids=["disks_lost", "crash_before_sync"])
def test_later_setpoint_outlasts_a_leading_survivor_whose_version_no_gateway_has_stored(events, clock_error):
    assert run_survivor_scenario(events + UNIT_RESTART, clock_error)[1] == [1.005] * 4


@pytest.mark.parametrize("events", [
    '{at_ms = 1000, type = "crash", target = ["u01.c[123]", "u01.b*"], duration_ms = 80},',
    '{at_ms = 1000, type = "crash", target = ["u01.c[123]", "u01.b*"], duration_ms = 100},',
    '{at_ms = 1000, type = "pause", target = "u01.c[123]", duration_ms = 20},',
    UNIT_RESTART.replace("at_ms = 1000", 'at_ms = 0, after_acknowledgement = "later"'),
    UNIT_RESTART + '{at_ms = 950, type = "crash", target = "u01.c3", duration_ms = 5, disk = "empty"},',
    UNIT_RESTART + '{at_ms = 702, type = "crash", target = "u01.c[12]", duration_ms = 5, disk = "empty"},',
], ids=["joint_start", "survivor_first", "pause", "at_acknowledgement", "third_lost_disk", "setpoint_required"])
@WITH_CLOCKS_AHEAD
def test_later_setpoint_with_a_lower_version_outlasts_any_restart(events, clock_error):
    assert run_survivor_scenario(GATEWAY_DISK_LOSS + events, clock_error)[1] == [1.005] * 4


def make_double_disk_loss(at_ms: int) -> str:
    return f"""{{at_ms = {at_ms}, type = "crash", target = "u01.b*", duration_ms = 20}},
        {{at_ms = {at_ms}, type = "crash", target = "u01.c[12]", duration_ms = 20, disk = "old"}},"""


@pytest.mark.parametrize("events", ["", make_double_disk_loss(200)], ids=["rejoined", "started_without_it"])
def test_later_setpoint_of_a_survivor_replaces_an_earlier_one_that_it_missed(events):
    assert run_events(events + make_double_disk_loss(680) + """
        {at_ms = 2, type = "crash", target = "u01.c4", duration_ms = 218},
        {at_ms = 100, type = "setpoint", target = "u01", value_pu = 1.003},
        {at_ms = 200, type = "crash", target = "u01.c3", duration_ms = 500},
        {at_ms = 400, type = "setpoint", target = "u01", value_pu = 1.005},
        {at_ms = 680, type = "crash", target = "u01.c4", duration_ms = 400}""")[1] == [1.005] * 4


@pytest.mark.parametrize("clock_error", ["", UNIT_CLOCKS_AHEAD, CLOCKS_AHEAD],
                         ids=["correct_clocks", "ahead", "leading"])
def test_later_setpoint_of_a_survivor_replaces_an_earlier_one_that_returns_from_backups(clock_error):
    # This is the next test with its setpoints in the opposite order. Both runs begin with a new plant's disks.
    run_events("""{at_ms = 2, type = "crash", target = "u01.c4"},
        {at_ms = 900, type = "setpoint", target = "u01", value_pu = 1.005}""", 0)
    shutil.move("run", "backup")
    run_events(clock_error + """{at_ms = 2, type = "crash", target = "u01.c3"},
        {at_ms = 4, type = "crash", target = ["u01.c[124]", "u01.b*"], duration_ms = 5},
        {at_ms = 150, type = "setpoint", target = "u01", value_pu = 1.003}""", 1, "timing.first_cycle = 1500")
    assert export_rows("setpoints")[0]["result"] == "acknowledged"
    shutil.copy("run/nodes/u01.c4/setpoint.store", "backup/nodes/u01.c4")
    shutil.rmtree("run")
    assert run_events('{at_ms = 0, type = "crash", target = "u01.c4", duration_ms = 80}', 0,
                      'timing.first_cycle = 3000\ninitial_state = "backup"')[1] == [1.003] * 4


@pytest.mark.parametrize("clock_error", [
    pytest.param(UNIT_CLOCKS_AHEAD, id="unit_clocks"),
    pytest.param(ALL_CLOCKS_AHEAD, id="all_clocks"),
    pytest.param(UNIT_CLOCKS_AHEAD + GATEWAY2_BOOT, id="unit_clocks_at_one_boot"),
    pytest.param(ALL_CLOCKS_AHEAD + GATEWAY2_BOOT, id="all_clocks_at_one_boot"),
    pytest.param(CLOCKS_AHEAD, id="unit_clocks_at_both_boots"),
    pytest.param(ALL_CLOCKS_AHEAD + GATEWAY2_BOOT.replace("gateway2", "gateway?"), id="all_clocks_at_both_boots"),
    pytest.param(ALL_CLOCKS_AHEAD + UNIT_BOOT + SURVIVOR_RESTART, id="only_the_archives_run_through_the_error"),
    pytest.param(ALL_CLOCKS_AHEAD + UNIT_BOOT + ARCHIVE_BOOT, id="plant_boots_during_the_error"),
    pytest.param(CLOCKS_BEHIND.replace('"u01.*"', '["u01.*", "gateway?"]'), id="all_clocks_behind_at_the_later_boots"),
])
def test_later_setpoint_outlasts_a_leading_survivor_that_had_started_without_a_peer(clock_error):
    assert run_survivor_scenario(FIRST_RESTART + GATEWAY_DISK_LOSS + UNIT_RESTART, clock_error)[1] == [1.005] * 4
    first, second = export_rows("setpoints")
    assert int(first["version"]) < int(second["version"])


def make_restart(other_nodes: str = "", duration_ms: float = 20) -> str:
    """c4 returns after 80 ms."""
    return f"""{{at_ms = 1000, type = "crash", target = ["u01.c[123]", "u01.b*", {other_nodes}],
        duration_ms = {duration_ms}}},""".replace("\n", "")


@pytest.mark.parametrize("restart", [
    pytest.param(UNIT_RESTART, id="controllers_restart"),
    pytest.param(make_restart('"u01.s?", "archive?"'), id="only_gateways_keep_running"),
    pytest.param(make_restart('"u01.s[1-5]", "gateway?", "archive?"'), id="only_one_sensor_keeps_running"),
    pytest.param('{at_ms = 1000, type = "pause", target = "u01.c[123]", duration_ms = 20},', id="pause"),
    pytest.param(UNIT_RESTART + '{at_ms = 1070, type = "isolate", target = "u01.c4", duration_ms = 60},',
                 id="survivor_boots_in_isolation"),
    pytest.param(UNIT_RESTART + '{at_ms = 1060, type = "isolate", target = ["u01.s?", "gateway?"], duration_ms = 100},',
                 id="stamped_nodes_unreachable"),
    pytest.param(UNIT_RESTART + '{at_ms = 950, type = "crash", target = "u01.c3", duration_ms = 5, disk = "empty"},',
                 id="third_lost_disk"),
    *(pytest.param(make_restart(nodes, duration_ms), id=f"{name}_boot_after_{duration_ms}_ms")
      for name, nodes in [("controllers", ""), ("unit", '"u01.s?"')]
      for duration_ms in [70, 71, 72, 73, 79, 80, 81, 110]),
])
def test_later_setpoint_with_a_lower_version_outlasts_a_restart_after_the_plant_boots_twice(restart):
    assert run_survivor_after_two_boots(restart) == [1.005] * 4
    assert not list_setpoint_alarm_changes()
    assert {row["state"] for row in export_rows("controllers")[-4:]} == {"driving"}
    first, second = export_rows("setpoints")
    assert int(first["version"]) > int(second["version"])


def list_setpoint_alarm_changes() -> set[str]:
    return {row["active"] for row in export_rows("alarms") if row["alarm"] == "setpoint_required"}


def run_survivor_after_two_boots(restart: str, duration_ms: int = 1200) -> list[float]:
    # c3 is down at the first boot, so c4 cannot exclude that it has missed a leading version.
    clock_error = PLANT_BOOT_AHEAD + '{at_ms = 2, type = "crash", target = "u01.c3", duration_ms = 120},'
    return run_survivor_scenario(FIRST_RESTART + GATEWAY_DISK_LOSS + restart, clock_error, duration_ms)[1]


@pytest.mark.parametrize("duration_ms", [20, 80, 110], ids=["survivor_last", "joint_start", "survivor_first"])
def test_survivor_that_replaces_a_setpoint_after_a_third_boot_raises_an_alarm(duration_ms):
    assert run_survivor_after_two_boots(make_restart(OTHER_NODES, duration_ms)) == [1.003] * 4
    assert list_setpoint_alarm_changes() == {"1"}


def test_next_setpoint_clears_the_alarm_of_a_replaced_one():
    request = '{at_ms = 1150, type = "setpoint", target = "u01", value_pu = 1.005},'
    assert run_survivor_after_two_boots(make_restart(OTHER_NODES) + request, 1400) == [1.005] * 4
    assert list_setpoint_alarm_changes() == {"0", "1"}


def test_alarm_of_a_replaced_setpoint_outlasts_a_restart_of_the_controllers():
    restart = '{at_ms = 1200, type = "crash", target = "u01.c?", duration_ms = 20},'
    assert run_survivor_after_two_boots(make_restart(OTHER_NODES) + restart, 1500) == [1.003] * 4
    changes = [(float(row["time_us"]), row["active"]) for row in export_rows("alarms")
               if row["alarm"] == "setpoint_required"]
    assert {active for time_us, active in changes if time_us > 1_220_000} == {"1"}


@pytest.mark.known_bug
@pytest.mark.xfail(strict=True, reason="journal/version-time-base.md#what-remains")
@pytest.mark.parametrize("restart", [
    UNIT_RESTART + """{at_ms = 940, type = "crash", target = ["u01.s[123]", "gateway1"], duration_ms = 5},
        {at_ms = 970, type = "crash", target = ["u01.s[456]", "gateway2"], duration_ms = 5},""",
    make_restart('"u01.s?", "gateway2"'),
], ids=["rolling_restart", "later_writer_keeps_running"])
def test_later_setpoint_with_a_lower_version_outlasts_a_restart_that_other_nodes_survive(restart):
    assert run_survivor_after_two_boots(restart) == [1.005] * 4


def replace_disks(disks: Path, source: Path, nodes: list[str]) -> None:
    for node in nodes:
        shutil.rmtree(disks / "nodes" / node)
        shutil.copytree(source / "nodes" / node, disks / "nodes" / node)


def run_boot(disks: Path, first_cycle: int, absent_controller: str, value_pu: float) -> None:
    """Boots the plant from `disks` with its clocks at `first_cycle`, writes a setpoint, and updates `disks`."""
    nodes = sorted(path.name for path in (disks / "nodes").iterdir() if path.name != absent_controller)
    # The simulator derives incarnations from all stores, but no node can read that of the absent controller.
    shutil.copytree("new", "boot")
    replace_disks(Path("boot"), disks, nodes)
    run_events(f"""{{at_ms = 0, type = "crash", target = "{absent_controller}"}},
        {{at_ms = 2, type = "crash", target = {[*nodes, "u01.b*"]}, duration_ms = 5}},
        {{at_ms = 900, type = "setpoint", target = "u01", value_pu = {value_pu}}}""", 1,
               f'timing.first_cycle = {first_cycle}\ninitial_state = "boot"')
    assert export_rows("setpoints")[0]["result"] == "acknowledged"
    replace_disks(disks, Path("run"), nodes)
    shutil.rmtree("run")
    shutil.rmtree("boot")


def read_disks(disks: Path) -> dict[Path, bytes]:
    return {path.relative_to(disks): path.read_bytes() for path in disks.rglob("*") if path.is_file()}


def test_two_orders_of_two_setpoints_leave_the_same_disks_and_raise_an_alarm():
    """The pair of executions of journal/version-time-base.md. 1.005 is the later setpoint in X, and 1.003 in Y."""
    run_events('{at_ms = 0, type = "crash", target = ["u01.*", "gateway?", "archive?"]}')
    new, x_disks, y_disks, backup = Path("new"), Path("x"), Path("y"), Path("backup")
    for disks in (new, x_disks, y_disks):
        shutil.copytree("run/nodes", disks / "nodes")
    shutil.rmtree("run")
    lost_nodes = ["u01.c1", "u01.c2", "gateway1", "gateway2"]

    run_boot(x_disks, 4000, "u01.c3", 1.003)  # The true time is 0.
    replace_disks(x_disks, new, lost_nodes)
    run_boot(x_disks, 2000, "u01.c4", 1.005)

    run_boot(y_disks, 2000, "u01.c4", 1.005)
    shutil.copytree(y_disks, backup)
    replace_disks(y_disks, new, lost_nodes)
    run_boot(y_disks, 4000, "u01.c3", 1.003)
    replace_disks(y_disks, backup, lost_nodes)

    assert read_disks(x_disks) == read_disks(y_disks) != read_disks(backup)
    assert run_events("", 0, 'timing.first_cycle = 6000\ninitial_state = "y"')[1] == [1.003] * 4
    assert list_setpoint_alarm_changes() == {"1"}


def test_run_that_repeats_the_seed_and_cycles_of_its_disks_keeps_the_newest_setpoint():
    # c3's stamp names the first incarnations, and the other stamps the second ones.
    run_events("""{at_ms = 100, type = "setpoint", target = "u01", value_pu = 1.003, gateway = "gateway1"},
        {at_ms = 200, type = "crash", target = "u01.c3"},
        {at_ms = 300, type = "crash", target = "u01.s[123]", duration_ms = 5},
        {at_ms = 400, type = "crash", target = ["u01.s[456]", "gateway1"], duration_ms = 5},
        {at_ms = 600, type = "setpoint", target = "u01", value_pu = 1.005, gateway = "gateway1"}""", 0)
    shutil.move("run", "first")
    assert run_events("", 0, 'initial_state = "first"') == ("pass", [1.005] * 4)


@pytest.mark.parametrize("delay_us", [40_000, 60_000_000])
def test_gateway_raises_disk_error_only_if_its_version_write_stalls(delay_us):
    run_events(f"""{{at_ms = 100, type = "disk_fault", target = "gateway1", mode = "slow", delay_us = {delay_us}}},
        {{at_ms = 200, type = "setpoint", target = "u01", value_pu = 1.001}}""", expected_status=0)
    alarms = [(row["subject"], row["alarm"]) for row in export_rows("alarms")]
    assert alarms == ([("gateway1", "disk_error")] if delay_us > 100_000 else [])


def test_return_of_a_committed_but_unacknowledged_setpoint_after_lost_disks_is_outside():
    assert run_events(make_double_disk_loss(680) + """
        {at_ms = 136, type = "setpoint", target = "u01", value_pu = 1.003, request_id = "a"},
        {at_ms = 150, type = "disk_fault", target = "u01.c[13]", duration_ms = 67, mode = "sync_error"},
        {at_ms = 680, type = "crash", target = "u01.c3", duration_ms = 20, disk = "old"},
        {at_ms = 680, type = "crash", target = "u01.c4", duration_ms = 400}""") == ("outside", [1.003] * 4)
    assert export_rows("setpoints")[0]["result"] == "unknown"


# c4 has 1.003 and misses 1.005. Of the three controllers that have 1.005, only c3 keeps it, and it stays down.
TWO_OLD_DISKS = make_double_disk_loss(500) + """
    {at_ms = 100, type = "setpoint", target = "u01", value_pu = 1.003},
    {at_ms = 200, type = "crash", target = "u01.c4", duration_ms = 320},
    {at_ms = 300, type = "setpoint", target = "u01", value_pu = 1.005},
    {at_ms = 500, type = "crash", target = "u01.c3", duration_ms = 400},"""


def list_driving_setpoints(first_ms: int) -> set[float]:
    return {float(row["setpoint_pu"]) for row in export_rows("controllers")
            if row["state"] == "driving" and float(row["time_us"]) > first_ms * 1000}


def test_three_controllers_whose_stores_show_two_old_disks_wait_for_the_fourth():
    assert run_events(TWO_OLD_DISKS) == ("outside", [1.005] * 4)
    assert list_driving_setpoints(500) == {1.005}
    assert "1" in list_setpoint_alarm_changes()


def test_three_controllers_whose_stores_show_two_old_disks_start_with_an_operators_setpoint():
    request = '{at_ms = 700, type = "setpoint", target = "u01", value_pu = 1.004},'
    assert run_events(TWO_OLD_DISKS + request) == ("outside", [1.004] * 4)
    assert list_driving_setpoints(500) == {1.004}
    assert export_rows("setpoints")[-1]["result"] == "acknowledged"


def test_three_controllers_whose_stores_do_not_show_two_old_disks_start():
    first_request = '{at_ms = 100, type = "setpoint", target = "u01", value_pu = 1.003},'
    run_events(TWO_OLD_DISKS.replace(first_request, ""), duration_ms=600)
    assert {row["state"] for row in export_rows("controllers") if float(row["time_us"]) > 540_000} == {"driving"}
