"""Users, their roles, and the audit log."""

import csv
import getpass
import http.client
import random
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from audit_clients import Client, add_user
from browser import open_console
from distributed_clients import stop_plant, wait_for_failover, wait_for_redundancy, wait_for_run
from distributed_plant import SHARES_WITHOUT_RACKS, prepare_hosts
from power_loss import drop_unsynced_writes, make_tracking_environment
from program import build_library, run_peerex, wait_until, write_scenario
from running_plant import SMALL_PLANT, TIMEOUT_S, start_plant


def connect_client(plant, token=None, gateway_index=0):
    return Client(f"127.0.0.1:{plant.http_port + gateway_index}", token or plant.token)


def select_columns(entries, *columns):
    return [tuple(entry[column] for column in columns) for entry in entries]


def test_each_role_may_do_only_its_share_and_a_removed_user_nothing():
    with start_plant(*SMALL_PLANT) as plant:
        tokens = {role: add_user("plant", f"a-{role}", role) for role in ("viewer", "operator", "engineer")}
        requests = [("audit", None), ("units/u01/setpoint", {"value_pu": 1.001}), ("station/setpoint", {"mode": "off"}),
                    ("faults", {"type": "pause", "target": "u01.c1", "at_ms": 9e6}), ("faults/1/cancel", {})]

        def list_statuses(token, gateway_index):
            return [connect_client(plant, token, gateway_index).send_request(*request)[0] for request in requests]

        assert list_statuses(tokens["viewer"], 0) == [200, 403, 403, 403, 403]
        assert list_statuses(tokens["operator"], 1) == [200, 200, 200, 403, 403]
        assert list_statuses(tokens["engineer"], 0) == [200] * 5
        refusals = connect_client(plant).list_entries("user=a-operator&result=refused")
        assert select_columns(refusals, "action", "reason") == [("fault", "forbidden"), ("clear", "forbidden")]
        plant.run_command("user", "remove", "a-engineer")
        assert list_statuses(tokens["engineer"], 0) == list_statuses(tokens["engineer"], 1) == [401] * 5
        assert list_statuses("wrong", 0) == [401] * 5
        assert plant.run_command("user", "list").stdout.split()[2:] == ["a-operator", "operator", "a-viewer", "viewer"]
        for arguments, expected_text in [(["add", "a-viewer"], "exists"), (["remove", "nobody"], "no user nobody"),
                                         (["add", "=cmd"], "expected 1 to 64"), (["add", "plant-token"], "stands for"),
                                         (["add"], "takes a NAME"), (["list", "--role", "viewer"], "no --role")]:
            assert expected_text in plant.run_command("user", *arguments, expected_status=2).stderr
        assert "token_hash" not in connect_client(plant).download_csv() + str(connect_client(plant).list_entries())
    contents = b"".join(path.read_bytes() for path in Path("plant/operator").rglob("*") if path.is_file())
    assert not any(token.encode() in contents for token in tokens.values())


def test_log_has_who_changed_what_through_each_interface():
    start_ms = time.time() * 1000
    with start_plant(*SMALL_PLANT, "--allow-modbus-writes") as plant:
        token = add_user("plant", "ann", "engineer")
        first, second = connect_client(plant, token), connect_client(plant, token, 1)
        first.send_request("units/u01/setpoint", {"value_pu": 1.001, "request_id": '=HYPERLINK("x")'})
        second.send_request("units/u01/setpoint", {"value_pu": -0.1, "mode": "reactive_power"})
        first.send_request("units/u01/setpoint", {"value_pu": None})
        with plant.connect_modbus() as modbus:
            assert not modbus.write_registers(0, [0x3F80, 0x8312], slave=2).isError()
        second.send_request("station/setpoint", {"mode": "bus_voltage", "value_pu": 1.0})
        plant.run_command("fault", "pause", "u02.c1", "u02.b1", "at_ms=9000000")
        first.send_request("faults/1/cancel", {})
        plant.run_command("clear", "u01.c1", expected_status=2)
        plant.run_command("fault", "trigger_record", "u01")
        plant.run_command("setpoint", "u02", 1.002)
        entries = second.list_entries()
        text = first.download_csv()
        assert first.list_entries() == entries
        assert first.list_entries("before_id=4&limit=2") == entries[1:3]
        assert entries[4] in first.list_entries("from_unix_ms={0}&to_unix_ms={0}".format(entries[4]["unix_ms"]))
        assert first.list_entries("from_unix_ms={}".format(entries[-1]["unix_ms"] + 1)) == []
        for query in ("limit=1001", "before_id=x", "format=xml", "format=csv&limit=1", "unit=u01"):
            assert first.send_request(f"audit?{query}")[0] == 400, query
        assert plant.run_curl("audit?format=csv", "--http1.0") == (200, text)
    account = getpass.getuser()
    assert select_columns(entries, "user", "client", "protocol", "action", "target", "result") == [
        (None, account, "command", "user_add", "ann", "applied"),
        ("ann", "127.0.0.1", "http", "setpoint", "u01", "acknowledged"),
        ("ann", "127.0.0.1", "http", "setpoint", "u01", "acknowledged"),
        ("ann", "127.0.0.1", "http", "setpoint", "u01", "refused"),
        (None, "127.0.0.1", "modbus", "setpoint", "u02", "acknowledged"),
        ("ann", "127.0.0.1", "http", "setpoint", "station", "acknowledged"),
        (None, account, "command", "fault", "u02.c1 u02.b1", "applied"),
        ("ann", "127.0.0.1", "http", "clear", "u02.b1 u02.c1", "applied"),
        (None, account, "command", "clear", "u01.c1", "refused"),
        (None, account, "command", "fault", "u01", "applied"),
        ("plant-token", "127.0.0.1", "http", "setpoint", "u02", "acknowledged")]
    assert select_columns(entries[1:], "old_mode", "old_value", "new_mode", "new_value")[:7] == [
        ("voltage", 1.0, "voltage", 1.001), ("voltage", 1.001, "reactive_power", -0.1),
        ("reactive_power", -0.1, "voltage", "nan"), ("voltage", 1.0, "voltage", 1.004),
        ("off", None, "bus_voltage", 1.0), (None, None, None, "pause at_ms=9000000"), (None, "pause", None, None)]
    assert select_columns(entries[-1:], "old_mode", "old_value") == [("bus_voltage", 1.0)]
    assert all(start_ms <= entry["unix_ms"] <= time.time() * 1000 for entry in entries)
    rows = list(csv.DictReader(text.splitlines()))
    assert select_columns(rows, "id", "time") == [(str(entry["id"]), entry["time"]) for entry in entries]
    assert (rows[1]["request_id"], rows[2]["new_value"]) == ('\'=HYPERLINK("x")', "-0.1")


def test_end_of_joint_control_is_listed_with_the_mode_off():
    with start_plant(*SMALL_PLANT) as plant:
        plant.run_command("setpoint", "station", 0, "--mode", "off")
        entries = connect_client(plant, plant.token).list_entries()
    assert select_columns(entries, "target", "new_mode", "new_value") == [("station", "off", None)]


def test_attempt_whose_gateway_dies_is_listed_as_unknown():
    with start_plant(*SMALL_PLANT, "--speed", 0.02) as plant, ThreadPoolExecutor() as executor:
        token = add_user("plant", "ann", "operator")
        first, second = connect_client(plant, token), connect_client(plant, token, 1)
        body = {"value_pu": 1.003, "request_id": "shift-1"}
        # The gateway cannot answer without a quorum.
        plant.inject_fault("pause", "u01.c1", "u01.c2")
        attempt = executor.submit(first.send_request, "units/u01/setpoint", body)
        wait_until(lambda: second.list_entries("action=setpoint"), TIMEOUT_S)
        plant.signal_node("gateway1", signal.SIGKILL)
        with pytest.raises(OSError):
            attempt.result()
        assert select_columns(second.list_entries("action=setpoint"), "user", "gateway", "request_id", "new_value",
                              "result") == [("ann", "gateway1", "shift-1", 1.003, "unknown")]


def test_result_that_a_client_gets_is_in_the_log_although_the_simulator_refuses_it(monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", build_library("lost_audit_result.c"))
    with start_plant(*SMALL_PLANT) as plant:
        client = connect_client(plant)
        result = client.send_request("units/u01/setpoint", {"value_pu": 1.001})[1]["result"]
        assert select_columns(client.list_entries("action=setpoint"), "result") == [(result,)]


def test_confirmed_entries_survive_a_power_loss_and_the_loss_of_both_gateways_disks(monkeypatch):
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", build_library("unsynced_writes.c"))
        for name, value in make_tracking_environment("plant").items():
            environment.setenv(name, value)
        with start_plant(*SMALL_PLANT) as plant:
            token = add_user("plant", "ann", "operator")
            assert connect_client(plant, token).send_request("units/u01/setpoint", {"value_pu": 1.003})[0] == 200
            plant.inject_fault("crash", "gateway*", "disk=empty")
            plant.run_command("user", "remove", "ann")
    drop_unsynced_writes("plant", random.Random(0))
    other_token = add_user("plant", "bob", "viewer")
    with start_plant("--jobs", 1) as plant:
        assert connect_client(plant, token).send_request("session")[0] == 401
        assert select_columns(connect_client(plant, other_token).list_entries(), "action", "result") == [
            ("user_add", "applied"), ("setpoint", "acknowledged"), ("fault", "applied"), ("user_remove", "applied"),
            ("user_add", "applied")]


def test_first_setpoint_of_a_run_has_an_old_value_although_its_gateway_has_heard_no_unit():
    with start_plant(*SMALL_PLANT) as plant:
        plant.run_command("setpoint", "u01", 1.003)
    scenario = write_scenario('start = "cold"\nevent = [{at_ms = 0, type = "isolate", target = "gateway1"}]')
    with start_plant(scenario, *SMALL_PLANT) as plant:
        for unit in ("u01", "u02"):
            plant.send_request(f"units/{unit}/setpoint", {"value_pu": 1.001})
        entries = connect_client(plant).list_entries()[1:]
    assert select_columns(entries, "old_mode", "old_value") == [("voltage", 1.003), ("voltage", 1.0)]


def test_host_that_is_not_current_answers_writes_without_its_old_state():
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        hosts.start_hosts(*"abc")
        wait_for_run(hosts)
        wait_for_redundancy(hosts)
        address = f"{hosts.addresses['b']}:{hosts.http_port + 1}"
        operator, viewer = (Client(address, add_user("b", role, role)) for role in ("operator", "viewer"))
        for name in "ac":
            hosts.kill_host(name)
        wait_until(lambda: "not current" in run_peerex("user", "list", "-d", "b", expected_status=3).stderr, TIMEOUT_S)
        for body, expected in [({"value_pu": 1.001}, (503, "refused", "")),
                               ({"value_pu": 1.001, "request_id": "own"}, (504, "unknown", "own"))]:
            status, reply = operator.send_request("units/u01/setpoint", body)
            assert (status, reply["result"], reply["request_id"]) == expected
            assert "plant_ms" not in reply
            assert viewer.send_request("units/u01/setpoint", body)[0] == 503


def test_log_and_users_outlast_a_snapshot_restore_and_are_in_a_backup():
    with start_plant(*SMALL_PLANT) as plant:
        removed_token = add_user("plant", "ann", "operator")
        plant.run_command("snapshot", "save", "before")
        plant.run_command("setpoint", "u01", 1.004)
        plant.run_command("user", "remove", "ann")
        token = add_user("plant", "bob", "operator")
        plant.run_command("snapshot", "restore", "absent", expected_status=2)
        plant.run_command("snapshot", "restore", "before")
        assert connect_client(plant, removed_token).send_request("session")[0] == 401
        assert connect_client(plant, token).send_request("units/u01/setpoint", {"value_pu": 1.002})[0] == 200
        entries = connect_client(plant).list_entries()
        plant.run_command("backup", "plant.tar.zst")
    assert select_columns(entries, "action", "result") == [
        ("user_add", "applied"), ("setpoint", "acknowledged"), ("user_remove", "applied"), ("user_add", "applied"),
        ("snapshot_restore", "refused"), ("snapshot_restore", "applied"), ("setpoint", "acknowledged")]
    assert entries[-1]["old_value"] != 1.004
    run_peerex("restore", "plant.tar.zst", "--directory", "copy")
    with start_plant("--jobs", 1, directory="copy") as plant:
        assert connect_client(plant, token).list_entries() == entries


def test_revocation_holds_and_no_entry_is_lost_while_the_disk_refuses_the_log(monkeypatch):
    flag = Path("failure_flag").resolve()
    monkeypatch.setenv("LD_PRELOAD", build_library("failing_writes.c"))
    monkeypatch.setenv("FAILURE_FLAG_FILE", str(flag))
    with start_plant(*SMALL_PLANT) as plant:
        client = connect_client(plant, add_user("plant", "ann", "engineer"))
        fault = {"type": "pause", "target": "u01.c1", "at_ms": 9e6}
        flag.touch()
        assert client.send_request("faults", fault)[0] == 200
        assert "not durable" in plant.run_command("user", "remove", "ann", expected_status=3).stderr
        assert "revoked" in client.send_request("faults", fault)[1]["error"]
        assert client.send_request("units/u01/setpoint", {"value_pu": 1.001})[1]["result"] == "refused"
        wait_until(lambda: "audit log is only in memory" in plant.run_command("status").stdout, TIMEOUT_S)
        flag.unlink()
        wait_until(lambda: not plant.read_status()["audit_error"], TIMEOUT_S)
        assert select_columns(connect_client(plant).list_entries(), "action", "result") == [
            ("user_add", "applied"), ("fault", "applied"), ("user_remove", "applied"), ("fault", "refused"),
            ("setpoint", "refused")]


def test_reply_waits_for_the_sync_unless_the_fault_stops_a_gateway_and_the_plant_never_does(monkeypatch):
    marker = Path("hung").resolve()
    monkeypatch.setenv("LD_PRELOAD", build_library("hung_sync.c"))
    monkeypatch.setenv("HUNG_SYNC_MARKER", str(marker))
    monkeypatch.setenv("HUNG_SYNC_PATH", str(Path("plant/operator/audit/00000001.log").resolve()))
    with ThreadPoolExecutor() as executor, start_plant(*SMALL_PLANT) as plant:
        marker.touch()
        command = executor.submit(add_user, "plant", "ann", "viewer")
        wait_until(connect_client(plant).list_entries, TIMEOUT_S)
        assert plant.send_request("faults", {"type": "crash", "target": "gateway1", "at_ms": 9e6})[0] == 200
        assert plant.send_request("units/u01/setpoint", {"value_pu": 1.001})[0] == 200
        assert not command.done()
        marker.unlink()
        assert connect_client(plant, command.result()).send_request("session")[1] == {"user": "ann", "role": "viewer"}


def test_revocation_ends_a_download_and_the_downloads_are_limited():
    def start_download(token):
        connection = http.client.HTTPConnection("127.0.0.1", plant.http_port, timeout=TIMEOUT_S)
        connection.sock = socket.socket()
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        connection.sock.connect(("127.0.0.1", plant.http_port))
        connection.request("GET", "/api/v1/audit?format=csv", headers={"Authorization": f"Bearer {token}"})
        return connection.getresponse()

    with start_plant(*SMALL_PLANT) as plant:
        token = add_user("plant", "ann", "viewer")
        connect_client(plant, token).fill_audit_log(500)
        revoked, *others, refused = [start_download(token), *(start_download(plant.token) for _ in range(8))]
        assert refused.status == 503
        plant.run_command("user", "remove", "ann")
        with pytest.raises(http.client.IncompleteRead) as error:
            revoked.read()
        assert len(error.value.partial) < 500_000
        assert all(response.read().count(b"forbidden") == 500 for response in others)


def test_every_host_has_the_log_after_a_failover_an_empty_disk_and_a_new_run():
    def connect_host(name):
        return Client(f"{hosts.addresses[name]}:{hosts.http_port}", token)

    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        hosts.start_hosts(*"abc")
        wait_for_run(hosts)
        wait_for_redundancy(hosts)
        viewer_token, token = add_user("c", "ann", "viewer"), add_user("b", "bob", "operator")
        Client(connect_host("a").address, viewer_token).fill_audit_log(2200)
        assert len(list(Path("a/operator/audit").iterdir())) == 2
        assert connect_host("c").send_request("units/u01/setpoint", {"value_pu": 1.003})[0] == 200
        run_peerex("user", "remove", "ann", "--directory", "a")
        # A backup saves a checkpoint, from which the host with the empty disk continues.
        for name in "bc":
            run_peerex("backup", f"{name}.tar.zst", "--directory", name)
        text = connect_host("a").download_csv()
        assert text.count("\n") == 2205
        hosts.kill_host("a", loses_disk=True)
        wait_for_failover(hosts, "a")
        hosts.start_hosts("a")
        wait_for_redundancy(hosts)
        hosts.wait_for_status("a")
        assert [connect_host(name).download_csv() for name in "abc"] == [text] * 3
        assert Client(connect_host("a").address, viewer_token).send_request("session")[0] == 401
        stop_plant(hosts)
        assert "only while it runs" in run_peerex("user", "add", "eve", "-d", "a", expected_status=2).stderr
        hosts.start_hosts("c")
        hosts.kill_host("c", loses_disk=True)
        hosts.start_hosts(*"abc")
        wait_for_run(hosts, 2)
        wait_for_redundancy(hosts)
        hosts.wait_for_status("c")
        assert connect_host("c").send_request("units/u01/setpoint", {"value_pu": 1.001})[0] == 200
        assert select_columns(connect_host("b").list_entries("limit=1"), "id", "old_value") == [(2205, 1.003)]
        assert all(connect_host(name).download_csv("before_id=2205") == text for name in "abc")


def test_console_names_the_user_and_lists_filters_and_downloads_the_log():
    with start_plant(*SMALL_PLANT) as plant, open_console(plant.get_url("/#/audit")) as console:
        token, viewer_token = add_user("plant", "ann", "operator"), add_user("plant", "bob", "viewer")
        viewer = connect_client(plant, viewer_token)
        viewer.fill_audit_log(100)
        viewer.send_request("faults", {"type": "<img src=x onerror=alert(1)>"})
        console.wait_for_text(".audit", "Sign in")
        console.find_element("#session-button").click()
        console.find_element("#token").send_keys(token)
        console.confirm_write()
        console.wait_for_text("#session", "ann, operator")
        console.wait_for_text(".audit tbody tr", "bob", "<img src=x onerror=alert(1)>", "Forbidden")
        console.find_element("#older").click()
        console.wait_for_text(".audit tbody tr", "User add", "ann")
        assert len(console.read_texts(".audit tbody tr")) == 3

        console.open_page("unit/u01")
        console.enter_setpoint("1.004")
        console.confirm_write()
        console.wait_for_text("output", "Acknowledged")
        plant.inject_fault("crash", "gateway1")
        console.open_page("audit")
        console.wait_for_text("#failover", "gateway2")
        console.find_element("input[name=user]").send_keys("ann")
        wait_until(lambda: len(console.read_texts(".audit tbody tr")) == 1)
        console.wait_for_text(".audit tr", "127.0.0.1 (http)", "u01", "Voltage 1\t", "Voltage 1.004", "Acknowledged")
        console.find_element("#download").click()
        expected_text = connect_client(plant, token, 1).download_csv("user=ann")
        wait_until(lambda: Path("audit.csv").exists() and Path("audit.csv").read_text() == expected_text)
        plant.run_command("user", "remove", "ann")
        console.wait_for_text("#session", "Invalid token")
        console.wait_for_text("#page-error", "revoked")
