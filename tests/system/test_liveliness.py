"""How long after the end of a cut an observer can still declare a node dead."""

import csv

import pytest

from program import run_peerex, write_scenario

START_MS, INTERVAL_MS = 300, 403.3


def measure_declaration_delays(cut, other_event="", settings=""):
    """Repeats a cut of 151 ms at 20 phases. Returns each declaration's observer, and its time in ms after the cut."""
    scenario = write_scenario(f"""duration_ms = 8400
        plant.unit_count = 1
        {settings}
        event = [{{ at_ms = {START_MS}, type = "isolate", {cut}, duration_ms = 151, repeat_count = 20, \
                    repeat_interval_ms = {INTERVAL_MS} }}, {other_event}]""")
    run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run")
    rows = csv.DictReader(run_peerex("export", "run", "alarms").stdout.splitlines())
    return [(row["observer"], (float(row["time_us"]) / 1000 - START_MS) % INTERVAL_MS - 151)
            for row in rows if (row["alarm"], row["active"]) == ("node_dead", "1")]


@pytest.mark.parametrize("observer, subject", [("gateway1", "u01.b1"), ("u01.s1", "archive1"), ("u01.s1", "u01.c1"),
                                               ("archive1", "gateway2")])
def test_observer_whose_probes_are_lost_hears_a_returned_node_within_one_transit_time(observer, subject):
    pair = f'target = "{observer}", from = "{subject}"'
    delays = measure_declaration_delays(f'{pair}, direction = "in"',
                                        f'{{ at_ms = 100, type = "isolate", {pair}, direction = "out" }}')
    assert max(delay_ms for node, delay_ms in delays if node == observer) < 3


@pytest.mark.parametrize("cut", [
    'target = "archive1"',
    pytest.param('target = "archive1", from = ["u01.*", "gateway?"]',
                 marks=[pytest.mark.known_bug, pytest.mark.xfail(strict=True, reason="known issue")])])
def test_service_is_heard_within_one_transit_time_after_its_cut(cut):
    assert max(delay_ms for _, delay_ms in measure_declaration_delays(cut)) < 3


@pytest.mark.parametrize("delay_ms", [5, 86])
def test_probes_of_a_distant_archive_have_the_time_to_return(delay_ms):
    delays = measure_declaration_delays('target = "archive1"',
                                        settings=f'link."archive1/?".delay_us = {1000 * delay_ms}')
    assert all(declaration_ms < 2 * delay_ms + 6 for _, declaration_ms in delays)


@pytest.mark.parametrize("delay_ms", [3, 86])
def test_distant_archive_declares_a_dead_sensor(delay_ms):
    scenario = write_scenario(f"""duration_ms = 1200
        plant.unit_count = 8
        link."archive1/?".delay_us = {1000 * delay_ms}
        event = [{{ at_ms = 300, type = "crash", target = "u01.s1" }}]""")
    run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run")
    assert "archive1,u01.s1,node_dead,1" in run_peerex("export", "run", "alarms").stdout


def test_healthy_link_is_not_named_on_the_evidence_of_one_path():
    scenario = write_scenario("""duration_ms = 1100
        plant.unit_count = 3
        event = [{ at_ms = 10, type = "link_down", target = "a.u01/up" },
                 { at_ms = 300, type = "link_down", target = "b.rack3/up", direction = "out" },
                 { at_ms = 500, type = "pause", target = "u01.c[12]", duration_ms = 250 }]""")
    run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run")
    assert "u01.c4/a,link_down" not in run_peerex("export", "run", "alarms").stdout


def test_replies_from_another_trunk_do_not_make_congested_nodes_dead():
    scenario = write_scenario("""duration_ms = 2000
        plant.unit_count = 8
        network.topology = "custom"
        switch = [{name = "room", nodes = ["gateway?", "archive?"]}, {name = "rack", uplink = "room", nodes = "u*.c*"},
                  {name = "hall", uplink = "room", rate_mbit_s = 48, nodes = "u*.[sb]*"}]
        event = [{at_ms = 36, type = "crash", target = "archive1"}]""")
    assert " 0 falsely declared dead" in run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run").stdout


def test_link_of_a_node_that_was_paused_during_a_repair_is_not_named():
    scenario = write_scenario("""duration_ms = 1100
        plant.unit_count = 3
        event = [{ at_ms = 11, type = "link_down", target = "b.hall/up", duration_ms = 227 },
                 { at_ms = 226, type = "pause", target = "u01.s2", duration_ms = 223 }]""")
    run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run")
    assert "u01.s2/b,link_down" not in run_peerex("export", "run", "alarms").stdout


def test_healthy_link_is_not_named_while_two_further_failures_are_unnamed():
    scenario = write_scenario("""duration_ms = 700
        plant.unit_count = 3
        event = [{ at_ms = 230, type = "pause", target = "u01.c1", duration_ms = 449 },
                 { at_ms = 279, type = "link_down", target = "b.rack3/up" },
                 { at_ms = 409, type = "link_down", target = "b.rack1/up", direction = "in" },
                 { at_ms = 436, type = "link_down", target = "b.hall/up" }]""")
    run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run")
    assert "b.rack2/up,link_down" not in run_peerex("export", "run", "alarms").stdout


def test_uplink_of_a_failed_unit_switch_is_named_after_its_node_links():
    scenario = write_scenario("""duration_ms = 900
        plant.unit_count = 2
        network.topology = "unit-cells"
        event = [{ at_ms = 256, type = "switch_reboot", target = "a.u02" }]""")
    run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run")
    alarms = run_peerex("export", "run", "alarms").stdout
    assert "a.u02/up,link_down,1" in alarms
    assert "a.u01/up,link_down" not in alarms


@pytest.mark.parametrize("link, node", [("a.u02/up", "u02.c1"), ("u02.b1/a", "u02.c1"), ("u02.c2/a", "u02.c1"),
                                        ("archive1/a", "archive1")])
def test_link_is_named_once_although_a_node_restarts(link, node):
    scenario = write_scenario(f"""duration_ms = 1300
        plant.unit_count = 3
        event = [{{ at_ms = 100, type = "link_down", target = "{link}", duration_ms = 900 }},
                 {{ at_ms = 581, type = "crash", target = "{node}", duration_ms = 141 }}]""")
    run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run")
    alarms = run_peerex("export", "run", "alarms").stdout
    assert alarms.count(f"gateway1,{link},link_down,1") == 1
    assert alarms.count(f"gateway1,{link},link_down,0") == 1


def measure_link_alarm_times(events):
    """Runs two units with `events`. Returns the time in ms of gateway1's last link_down change by (link, is_active)."""
    scenario = write_scenario(f"duration_ms = 1500\nplant.unit_count = 2\nevent = [{events}]")
    run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run")
    rows = csv.DictReader(run_peerex("export", "run", "alarms").stdout.splitlines())
    return {(row["subject"], row["active"] == "1"): float(row["time_us"]) / 1000
            for row in rows if (row["observer"], row["alarm"]) == ("gateway1", "link_down")}


@pytest.mark.parametrize("loss_ratio", [0.84, 0.8])
def test_lossy_uplink_masks_the_links_behind_it(loss_ratio):
    times_ms = measure_link_alarm_times(f"""
        {{ at_ms = 200, type = "link_noise", target = "a.u01/up", loss_ratio = {loss_ratio} }}""")
    assert {link for link, _ in times_ms} == {"a.u01/up"}


def test_root_switch_reboot_with_a_lossy_link_on_the_other_lan_names_no_healthy_controller_link():
    times_ms = measure_link_alarm_times("""
        { at_ms = 84, type = "link_noise", target = "u01.c1/a", duration_ms = 610, loss_ratio = 0.8 },
        { at_ms = 429, type = "switch_reboot", target = "b.room", duration_ms = 619 }""")
    assert ("b.rack1/up", True) in times_ms
    assert ("u02.c1/b", True) not in times_ms


def measure_restart_loop(interval_ms):
    """Returns measure_link_alarm_times() of a repaired uplink, a failed link behind it and a neighbour's restarts."""
    return measure_link_alarm_times(f"""
        {{ at_ms = 50, type = "link_down", target = "a.rack1/up", duration_ms = 400 }},
        {{ at_ms = 200, type = "link_down", target = "u01.c1/a" }},
        {{ at_ms = 400, type = "crash", target = "u02.c1", duration_ms = 30, \
           repeat_count = {1 + 1000 // interval_ms}, repeat_interval_ms = {interval_ms} }}""")


@pytest.mark.parametrize("interval_ms", [100, 240])
def test_restart_loop_does_not_keep_a_repaired_uplink_named(interval_ms):
    assert 450 < measure_restart_loop(interval_ms)["a.rack1/up", False] < 800


RESTART_XFAIL = pytest.mark.xfail(strict=True, reason="journal/bugs/restart-loop-keeps-repaired-link-named.md")


@pytest.mark.parametrize("interval_ms", [240, pytest.param(100, marks=[pytest.mark.known_bug, RESTART_XFAIL])])
def test_link_behind_a_repaired_uplink_is_named_during_a_restart_loop(interval_ms):
    assert measure_restart_loop(interval_ms)["u01.c1/a", True] < 1000


def test_rack_uplink_is_not_named_for_a_link_that_fails_while_the_other_controller_is_stopped():
    assert ("a.rack1/up", True) not in measure_link_alarm_times("""
        { at_ms = 180, type = "crash", target = "u02.c1", duration_ms = 100 },
        { at_ms = 200, type = "link_down", target = "u01.c1/a" }""")


@pytest.mark.known_bug
@RESTART_XFAIL
def test_link_is_named_if_it_fails_just_before_a_restart_loop():
    assert ("u01.c1/a", True) in measure_link_alarm_times("""
        { at_ms = 200, type = "link_down", target = "u01.c1/a" },
        { at_ms = 244, type = "crash", target = "u02.c1", duration_ms = 37, \
          repeat_count = 13, repeat_interval_ms = 100 }""")


def test_link_stays_named_through_a_second_crash_within_the_settling_time():
    assert measure_link_alarm_times("""
        { at_ms = 100, type = "link_down", target = "u02.c2/a" },
        { at_ms = 400, type = "crash", target = "u02.c1", duration_ms = 141 },
        { at_ms = 581, type = "crash", target = "u02.c1", duration_ms = 141 }""").keys() == {("u02.c2/a", True)}


def test_repaired_link_of_a_controller_clears_after_the_control_lease():
    times_ms = measure_link_alarm_times("""
        { at_ms = 50, type = "link_down", target = "u01.c1/a", duration_ms = 400 },
        { at_ms = 400, type = "crash", target = "u01.c1", duration_ms = 600 }""")
    assert 1000 < times_ms["u01.c1/a", False] < 1175


def test_repaired_link_clears_while_its_controller_restarts_every_100_ms():
    times_ms = measure_link_alarm_times("""
        { at_ms = 50, type = "link_down", target = "u01.c1/a", duration_ms = 400 },
        { at_ms = 400, type = "crash", target = "u01.c1", duration_ms = 30, \
          repeat_count = 11, repeat_interval_ms = 100 }""")
    assert 450 < times_ms["u01.c1/a", False] < 800


def test_failed_trunk_is_named_after_the_unit_uplinks_behind_it():
    scenario = write_scenario("""duration_ms = 900
        plant.unit_count = 3
        network.topology = "unit-cells"
        event = [{ at_ms = 360, type = "link_down", target = "a.hall/up" },
                 { at_ms = 476, type = "link_down", target = "b.u01/up" }]""")
    run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run")
    assert "gateway1,a.hall/up,link_down,1" in run_peerex("export", "run", "alarms").stdout


def test_rack_uplink_is_not_named_for_the_link_of_its_only_running_controller():
    scenario = write_scenario("""duration_ms = 700
        plant.unit_count = 2
        event = [{ at_ms = 43, type = "link_down", target = "u01.c1/a", direction = "in" },
                 { at_ms = 392, type = "pause", target = "u02.c1", duration_ms = 276 }]""")
    run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run")
    alarms = run_peerex("export", "run", "alarms").stdout
    assert "u01.c1/a,link_down,1" in alarms
    assert "a.rack1/up,link_down" not in alarms


def test_link_stays_named_through_a_repair_on_the_other_lan():
    scenario = write_scenario("""duration_ms = 900
        plant.unit_count = 2
        event = [{ at_ms = 21, type = "link_down", target = "u01.c2/a", duration_ms = 528 },
                 { at_ms = 137, type = "link_down", target = "b.u01/up" }]""")
    run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run")
    alarms = run_peerex("export", "run", "alarms").stdout
    assert "b.u01/up,link_down,1" in alarms.partition("u01.c2/a,link_down,0")[0]
    assert "b.u01/up,link_down,0" not in alarms


@pytest.mark.parametrize("interval_ms", [12, 17])
def test_repeated_outages_of_a_trunk_name_no_healthy_link(interval_ms):
    """With an `interval_ms` of 12, the outages are contiguous."""
    times_ms = measure_link_alarm_times(f"""
        {{ at_ms = 307, type = "link_down", target = "a.hall/up", duration_ms = 12, \
           repeat_count = 5, repeat_interval_ms = {interval_ms} }}""")
    assert {link for link, _ in times_ms} <= {"a.hall/up"}


def test_uplink_is_not_named_for_the_last_working_link_behind_it():
    times_ms = measure_link_alarm_times("""
        { at_ms = 172, type = "link_down", target = "u02.c2/a" },
        { at_ms = 586, type = "link_down", target = "u01.c2/a" }""")
    assert {link for link, _ in times_ms} - {"u01.c2/a"} == {"u02.c2/a"}


def test_links_that_fail_together_in_one_direction_are_named_after_the_wait_for_a_common_cause():
    times_ms = measure_link_alarm_times("""
        { at_ms = 200, type = "link_down", target = "u01.b[12]/a", direction = "out" }""")
    assert times_ms.keys() == {("u01.b1/a", True), ("u01.b2/a", True)}


def test_cuts_and_a_reboot_on_a_ring_name_only_their_own_cables():
    scenario = write_scenario("""duration_ms = 3000
        plant.unit_count = 3
        network.topology = "hsr-ring"
        event = [{ at_ms = 200, type = "link_down", target = "?.u02/ring" },
                 { at_ms = 700, type = "link_down", target = "?.u03/ring", duration_ms = 600 },
                 { at_ms = 2000, type = "switch_reboot", target = "?.rack2", duration_ms = 500 }]""")
    run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run", expected_status=1)
    rows = csv.DictReader(run_peerex("export", "run", "alarms").stdout.splitlines())
    assert {row["subject"] for row in rows if row["alarm"] == "link_down"} == {
        f"{lan}.{switch}/ring" for lan in "ab" for switch in ("u02", "u03", "rack2")}


@pytest.mark.known_bug
@pytest.mark.xfail(strict=True, reason="journal/ambiguous-links.md")
def test_ring_cut_on_each_lan_in_another_cable_names_no_healthy_direction():
    scenario = write_scenario("""duration_ms = 900
        plant.unit_count = 3
        network.topology = "hsr-ring"
        event = [{ at_ms = 138, type = "link_down", target = "b.rack3/ring" },
                 { at_ms = 301, type = "link_down", target = "a.rack4/ring" }]""")
    run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run")
    rows = csv.DictReader(run_peerex("export", "run", "alarms").stdout.splitlines())
    assert {row["subject"] for row in rows if row["alarm"] == "link_down"} <= {"b.rack3/ring", "a.rack4/ring"}


@pytest.mark.known_bug
@pytest.mark.xfail(strict=True, reason="journal/ambiguous-links.md")
def test_lossy_rack_uplink_names_no_healthy_controller_link():
    times_ms = measure_link_alarm_times("""
        { at_ms = 260, type = "link_noise", target = "a.rack3/up", loss_ratio = 0.7 },
        { at_ms = 172, type = "link_down", target = "u02.b6/a", duration_ms = 536 }""")
    assert {link for link, _ in times_ms} <= {"a.rack3/up", "u02.b6/a"}


@pytest.mark.known_bug
@pytest.mark.xfail(strict=True, reason="journal/bugs/slow-sensors-with-second-fault-hide-trip.md")
def test_gateway_does_not_declare_a_sensor_dead_before_its_first_late_status():
    scenario = write_scenario("""duration_ms = 900
        plant.unit_count = 1
        event = [{ at_ms = 100, type = "slow", target = "u01.s1", delay_us = 500000 }]""")
    run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run")
    assert "gateway1,u01.s1,node_dead,1" not in run_peerex("export", "run", "alarms").stdout
