"""Alarms stay marked until they are acknowledged, on every gateway and host."""

import signal
from contextlib import suppress
from http.client import HTTPException

from audit_clients import Client, add_user
from browser import open_console
from distributed_clients import advance_plant, inject_fault, wait_for_failover, wait_for_redundancy, wait_for_run
from distributed_plant import SHARES_WITHOUT_RACKS, prepare_hosts
from program import wait_until
from running_plant import SHORT_RECORDS, SMALL_PLANT, TIMEOUT_S, start_plant


def list_unacknowledged(alarms):
    return sorted((row["alarm"], row["subject"], row["active"], row["count"]) for row in alarms["unacknowledged"])


def wait_for_unacknowledged(plant, expected_rows):
    """Waits until both gateways have complete logs, which list exactly these."""
    def have_expected_rows():
        with suppress(OSError, HTTPException):
            documents = [plant.fetch_json("alarms", index) for index in range(2)]
            return all(not alarms["stale"] and list_unacknowledged(alarms) == expected_rows for alarms in documents)

    wait_until(have_expected_rows, TIMEOUT_S)


def pause_node(plant, node):
    plant.wait_for_time(plant.inject_fault("pause", node, "duration_ms=80") + 600)


def acknowledge_alarms(plant, gateway_index=0, **selection):
    status, reply = plant.send_request("alarms/acknowledge", selection, gateway_index)
    assert status == 200, reply
    return reply["acknowledged_count"]


def test_short_alarm_stays_marked_on_both_gateways_until_it_is_acknowledged():
    with start_plant(*SMALL_PLANT) as plant:
        pause_node(plant, "u01.c1")
        pause_node(plant, "u02.c1")
        wait_for_unacknowledged(plant, [("node_dead", "u01.c1", False, 1), ("node_dead", "u02.c1", False, 1)])
        assert "Unacknowledged, active or not: 2" in plant.run_command("status").stdout
        shown_unix_ms = max(row["last_unix_ms"] for row in plant.fetch_json("alarms")["unacknowledged"])
        pause_node(plant, "u01.c1")
        wait_for_unacknowledged(plant, [("node_dead", "u01.c1", False, 2), ("node_dead", "u02.c1", False, 1)])

        assert acknowledge_alarms(plant, alarm="disk_error") == acknowledge_alarms(plant, active=True) == 0
        assert acknowledge_alarms(plant, 1, subject="u01.c1", until_unix_ms=shown_unix_ms) == 1
        expected_rows = [("node_dead", "u01.c1", False, 1), ("node_dead", "u02.c1", False, 1)]
        assert list_unacknowledged(plant.fetch_json("alarms")) == expected_rows
        viewer = Client(f"127.0.0.1:{plant.http_port}", add_user("plant", "ann", "viewer"))
        assert viewer.send_request("alarms/acknowledge", {})[0] == 403
        for body in [{"alarm": "dead"}, {"subject": "u03"}, {"subject": 1}, {"until_unix_ms": "1"}, {"all": True}, []]:
            assert plant.send_request("alarms/acknowledge", body)[0] == 400, body
        for query, expected_status in [("log=x", 400), ("priority=x", 400), ("unit=u03", 404), ("limit=1", 400)]:
            assert plant.send_request(f"alarms?{query}")[0] == expected_status, query
        assert acknowledge_alarms(plant) == 2
        assert plant.fetch_json("alarms", 1)["unacknowledged_count"] == 0
        entries = viewer.list_entries("action=acknowledge")[2:]
    assert [(entry["user"], entry["target"], entry["new_value"], entry["result"]) for entry in entries] == [
        ("plant-token", "u01.c1", "1 node_dead", "applied"), ("ann", None, "{}", "refused"),
        ("plant-token", "u01.c1 u02.c1", "2 node_dead", "applied")]


def test_gateway_that_was_down_agrees_and_marks_no_acknowledged_alarm_again():
    with start_plant(*SMALL_PLANT) as plant:
        plant.inject_fault("link_down", "a.u01/up")
        plant.inject_fault("crash", "u02.b1")
        plant.wait_for_time(plant.inject_fault("crash", "gateway2", "disk=empty") + 600)
        pause_node(plant, "u02.c1")
        assert acknowledge_alarms(plant) == 4
        assert all(alarm["acknowledged"] for alarm in plant.fetch_json("alarms")["active"])
        pause_node(plant, "u02.c2")
        plant.run_command("clear", "gateway2")
        plant.wait_for_time(plant.read_status()["plant_ms"] + 1500)
        wait_for_unacknowledged(plant, [("node_dead", "u02.c2", False, 1)])
        assert all(alarm["acknowledged"] for alarm in plant.fetch_json("alarms", 1)["active"])
    with start_plant("--jobs", 1) as plant:
        wait_for_unacknowledged(plant, [("node_dead", "u02.c2", False, 1)])
        assert plant.fetch_json("alarms")["unacknowledged"][0]["earlier_run"]


def test_new_alarm_is_marked_although_a_short_restart_has_ended_the_acknowledged_one():
    def is_active():
        return any(alarm["alarm"] == "deadline_missed" for alarm in plant.fetch_json("alarms")["active"])

    with start_plant(*SMALL_PLANT) as plant:
        for node in ("u01.c1", "u01.c2"):
            start_ms = plant.inject_fault("clock_error", node, "offset_us=3000", "duration_ms=100")
            # The alarm outlasts the fault by 1,000 cycles, unless its observer restarts.
            plant.inject_fault("crash", node, "at_ms=200", "duration_ms=1")
            plant.wait_for_time(start_ms + 1500)
            wait_until(lambda: not is_active(), TIMEOUT_S)
            assert acknowledge_alarms(plant, alarm="deadline_missed") == 1


def test_acknowledgements_return_to_a_snapshot_with_their_alarms():
    with start_plant(*SMALL_PLANT) as plant:
        pause_node(plant, "u01.c1")
        assert acknowledge_alarms(plant) == 1
        pause_node(plant, "u01.c2")
        plant.run_command("snapshot", "save", "before")
        plant.wait_for_time(plant.read_status()["plant_ms"] + 3000)
        pause_node(plant, "u02.c1")
        assert acknowledge_alarms(plant) == 2
        plant.run_command("snapshot", "restore", "before")
        pause_node(plant, "u02.c1")
        wait_for_unacknowledged(plant, [("node_dead", "u01.c2", False, 1), ("node_dead", "u02.c1", False, 1)])


def test_acknowledgement_outlasts_the_host_that_took_it():
    def connect_host(name):
        return Client(f"{hosts.addresses[name]}:{hosts.http_port}", hosts.read_token("b"))

    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        hosts.start_hosts(*"abc")
        wait_for_run(hosts)
        wait_for_redundancy(hosts)
        inject_fault("pause", "u01.c1", "u02.c1", "duration_ms=80")
        advance_plant(hosts, 600)
        assert connect_host("a").send_request("alarms/acknowledge", {"subject": "u01.c1"})[1]["acknowledged_count"] == 1
        hosts.kill_host("a")
        wait_for_failover(hosts, "a")
        for name in "bc":
            hosts.wait_for_status(name)
            assert list_unacknowledged(connect_host(name).send_request("alarms")[1]) == [
                ("node_dead", "u02.c1", False, 1)]


def test_console_acknowledges_what_it_showed_although_its_gateway_dies():
    with start_plant(*SMALL_PLANT) as plant, open_console(plant.console_url) as console:
        pause_node(plant, "u01.c1")
        console.wait_for_text("#banner .high.unacknowledged", "1 unacknowledged", "u01.c1: Node dead (cleared)")
        console.wait_for_text(".unit", "u01", "1 unacknowledged")
        plant.inject_fault("crash", "u02.b1")
        console.open_page("alarms")
        console.wait_for_text("tr.unacknowledged", "High", "u02.b1", "Active")
        console.find_element("button[data-text^='u02.b1']").click()
        console.confirm_write()
        console.wait_for_text("#alarm-summary tr:not(.unacknowledged)", "u02.b1", "Acknowledged")
        console.wait_for_text("tr.unacknowledged", "u01.c1", "Cleared")

        console.find_element("#acknowledge-all").click()
        pause_node(plant, "u01.c2")
        plant.signal_node("gateway1", signal.SIGSTOP)
        console.confirm_write()
        plant.signal_node("gateway1", signal.SIGKILL)
        console.wait_for_text("#failover", "gateway2")
        wait_until(lambda: not console.read_texts("button[data-text^='u01.c1']"), TIMEOUT_S)
        console.wait_for_text("tr.unacknowledged", "u01.c2", "Cleared")


def test_console_acknowledges_nothing_after_a_return_to_a_snapshot_during_the_confirmation():
    with start_plant(*SMALL_PLANT) as plant, open_console(plant.console_url) as console:
        pause_node(plant, "u01.c1")
        plant.run_command("snapshot", "save", "before")
        assert acknowledge_alarms(plant) == 1
        pause_node(plant, "u02.c1")
        console.open_page("alarms")
        console.wait_for_text("tr.unacknowledged", "u02.c1", "Cleared")
        console.find_element("#acknowledge-all").click()
        plant.run_command("snapshot", "restore", "before")
        wait_for_unacknowledged(plant, [("node_dead", "u01.c1", False, 1)])
        console.confirm_write()
        console.wait_for_text("#acknowledge-result", "returned to a snapshot")
        assert list_unacknowledged(plant.fetch_json("alarms")) == [("node_dead", "u01.c1", False, 1)]
        run_number = plant.fetch_json("status")["run"]["number"]
        assert acknowledge_alarms(plant, run_number=run_number) == 1


def test_console_folds_filters_and_freezes_the_log():
    def read_rows():
        return console.read_texts("#alarm-log tbody tr")

    with start_plant(*SMALL_PLANT, *SHORT_RECORDS) as plant, open_console(plant.get_url("/#/alarms")) as console:
        for sensor in range(1, 7):
            node = f"u0{1 + sensor % 2}.s{sensor}"
            plant.wait_for_time(plant.inject_fault("crash", node, "duration_ms=1000") + 50)
            plant.wait_for_time(plant.inject_fault("trigger_record", node[:3]) + 1500)
        wait_until(lambda: len(plant.fetch_json("alarms?search=record+lost")["log"]) >= 10, TIMEOUT_S)
        console.find_element("#alarm-search").send_keys("Record lost")
        console.wait_for_text("#alarm-log tr", "Low", "6 nodes", "Record lost", "Raised", "6 times")
        wait_until(lambda: all("Record lost" in row for row in read_rows()))
        console.find_element("#alarm-fold").click()
        wait_until(lambda: len([row for row in read_rows() if "Raised" in row]) == 6)
        console.find_element("#alarm-search").clear()
        console.select_option("#alarm-priority", "high")
        wait_until(lambda: len(read_rows()) == 12 and all("Node dead" in row for row in read_rows()), TIMEOUT_S)

        console.find_element("#alarm-freeze").click()
        frozen_rows = read_rows()
        pause_node(plant, "u01.c3")
        console.wait_for_text("#alarm-summary tr", "7 nodes", "Cleared")
        assert read_rows() == frozen_rows
        console.find_element("#alarm-freeze").click()
        console.wait_for_text("#alarm-log tr", "u01.c3", "Raised")
