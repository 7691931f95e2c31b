"""The audit log's disk fails, hangs, or damages its files."""

import json
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from audit_clients import Client, add_user
from distributed_clients import stop_plant, wait_for_redundancy, wait_for_run
from distributed_plant import SHARES_WITHOUT_RACKS, prepare_hosts
from program import build_library, run_peerex, wait_until
from running_plant import SMALL_PLANT, TIMEOUT_S, start_plant

LATE_FAULT = {"type": "pause", "target": "u01.c1", "at_ms": 9e6}


def connect_client(plant, token=None):
    return Client(f"127.0.0.1:{plant.http_port}", token or plant.token)


def list_actions(plant):
    return [entry["action"] for entry in connect_client(plant).list_entries()]


@pytest.fixture
def volume(monkeypatch):
    """Returns the path whose suffixes .hung and .full give the audit log's volume those faults."""
    path = Path("volume").resolve()
    monkeypatch.setenv("LD_PRELOAD", build_library("faulty_audit_volume.c"))
    monkeypatch.setenv("AUDIT_VOLUME", str(path))
    return path


def test_lines_of_a_failed_sync_are_written_again(monkeypatch):
    trigger = Path("trigger").resolve()
    monkeypatch.setenv("LD_PRELOAD", build_library("lost_audit_sync.c"))
    monkeypatch.setenv("LOST_SYNC_TRIGGER", str(trigger))
    with start_plant(*SMALL_PLANT) as plant:
        for index in range(3):
            if index == 1:
                trigger.touch()
            assert plant.send_request("faults", LATE_FAULT)[0] == 200
        plant.run_command("down")
    # The page cache has hidden that the second entry has not reached the disk.
    [link] = Path().glob("trigger.*")
    with link.open("r+b") as file:
        file.seek(int(link.suffix[1:]) - 50)
        file.write(bytes(40))
    with start_plant("--jobs", 1) as plant:
        assert list_actions(plant) == ["fault"] * 3


@pytest.mark.parametrize("restores_snapshot", [False, True])
def test_entries_that_waited_for_space_outlast_their_run(volume, restores_snapshot):
    with start_plant(*SMALL_PLANT) as plant:
        token = add_user("plant", "ann", "viewer")
        plant.run_command("snapshot", "save", "before")
        volume.with_suffix(".full").touch()
        assert plant.send_request("faults", LATE_FAULT)[0] == 200
        plant.run_command("user", "remove", "ann", expected_status=3)
        assert "only in memory" in plant.run_command("backup", "plant.tar.zst", expected_status=3).stderr
        if restores_snapshot:
            plant.run_command("snapshot", "restore", "before")
        volume.with_suffix(".full").unlink()
        plant.run_command("down")
    with start_plant("--jobs", 1) as plant:
        assert list_actions(plant) == ["user_add", "fault", "user_remove"] + ["snapshot_restore"] * restores_snapshot
        assert connect_client(plant, token).send_request("session")[0] == 401


@pytest.mark.parametrize("is_written_later", [False, True])
def test_return_on_a_full_volume_has_one_entry_after_a_kill(volume, is_written_later):
    with start_plant(*SMALL_PLANT) as plant:
        volume.with_suffix(".full").touch()
        assert plant.send_request("faults", LATE_FAULT)[0] == 200
        plant.run_command("snapshot", "save", "before")
        plant.run_command("snapshot", "restore", "before")
        if is_written_later:
            volume.with_suffix(".full").unlink()
            wait_until(lambda: "snapshot_restore" in list_actions(plant), TIMEOUT_S)
        plant.kill_processes()
    volume.with_suffix(".full").unlink(missing_ok=True)
    with start_plant("--jobs", 1) as plant:
        assert list_actions(plant).count("snapshot_restore") == 1


def test_refused_requests_leave_room_for_changes_in_the_buffer(volume):
    with start_plant(*SMALL_PLANT) as plant:
        viewer = connect_client(plant, add_user("plant", "ann", "viewer"))
        volume.with_suffix(".full").touch()
        viewer.fill_audit_log(6500)
        wait_until(lambda: plant.send_request("units/u01/setpoint", {"value_pu": 1.002})[0] == 200, TIMEOUT_S)
        volume.with_suffix(".full").unlink()
        wait_until(lambda: connect_client(plant).list_entries("action=setpoint&result=acknowledged"), TIMEOUT_S)


def test_changes_are_refused_while_the_buffer_is_full(volume):
    with start_plant(*SMALL_PLANT) as plant:
        viewer = connect_client(plant, add_user("plant", "ann", "viewer"))
        volume.with_suffix(".full").touch()
        viewer.fill_audit_log(4200)
        # The removal of a user takes 8 KiB, and is never refused.
        for command in ("add", "remove") * 480:
            with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as connection:
                connection.connect("plant/operator/control.socket")
                request = {"version": 1, "command": "change_user", "name": "bob", "audit": {"unix_ms": 0}}
                connection.send(json.dumps(request | ({"role": "viewer", "token_hash": "0"} if command == "add" else {})
                                           ).encode())
                connection.recv(4096)
        status, reply = plant.send_request("units/u01/setpoint", {"value_pu": 1.002})
        assert (status, reply["reason"]) == (503, "overloaded")
        assert plant.send_request("faults", LATE_FAULT)[0] == 503
        assert plant.fetch_json("faults")["faults"] == [] and plant.fetch_json("units/u01/setpoint")["version"] == 0
        volume.with_suffix(".full").unlink()
        wait_until(lambda: plant.send_request("faults", LATE_FAULT)[0] == 200, TIMEOUT_S)


def test_down_reports_the_entries_that_the_disk_still_refuses(volume):
    with start_plant(*SMALL_PLANT) as plant:
        volume.with_suffix(".full").touch()
        for _ in range(2):
            assert plant.send_request("faults", LATE_FAULT)[0] == 200
        output = plant.run_command("down", expected_status=3).stdout
    assert "2 entries of the audit log could not be stored" in output and "No space left" in output


@pytest.mark.parametrize("returns_before_down", [False, True])
def test_plant_starts_without_its_audit_volume_and_overwrites_nothing(returns_before_down):
    with start_plant(*SMALL_PLANT) as plant:
        token = add_user("plant", "ann", "viewer")
        plant.run_command("down")
    Path("plant/operator/audit").rename("absent")
    Path("plant/operator/audit").symlink_to(Path("mounted").resolve())
    with start_plant("--jobs", 1) as plant:
        plant.run_command("setpoint", "u01", 1.001)
        assert "symbolic link is missing" in plant.fetch_json("status")["audit_error"]
        assert "could not be read" in plant.run_command("user", "remove", "ann", expected_status=2).stderr
        if returns_before_down:
            Path("absent").rename("mounted")
            plant.run_command("down")
        else:
            assert "1 entries of the audit log could not" in plant.run_command("down", expected_status=3).stdout
            Path("absent").rename("mounted")
    with start_plant("--jobs", 1) as plant:
        assert list_actions(plant) == ["user_add"] + ["setpoint"] * returns_before_down
        assert connect_client(plant, token).send_request("session")[0] == 200


def test_log_of_a_volume_that_is_mounted_late_is_not_overwritten():
    with start_plant(*SMALL_PLANT) as plant:
        add_user("plant", "ann", "viewer")
        plant.run_command("down")
    path = Path("plant/operator/audit")
    path.rename("unmounted")
    path.symlink_to(Path("mount_point").resolve())
    Path("mount_point").mkdir()
    with start_plant("--jobs", 1) as plant:
        assert plant.send_request("faults", LATE_FAULT)[0] == 200
        Path("link").symlink_to(Path("unmounted").resolve())
        Path("link").replace(path)
        wait_until(lambda: "another log" in (plant.fetch_json("status")["audit_error"] or ""), TIMEOUT_S)
        plant.run_command("down")
    with start_plant("--jobs", 1) as plant:
        assert list_actions(plant) == ["user_add"]


def test_plant_and_gateways_serve_while_the_volume_hangs(volume):
    with ThreadPoolExecutor(8) as executor, start_plant(*SMALL_PLANT) as plant:
        client = connect_client(plant, add_user("plant", "ann", "operator"))
        assert client.send_request("session")[0] == 200
        volume.with_suffix(".hung").touch()
        page = executor.submit(client.list_entries)
        requests = [executor.submit(client.send_request, f"units/u0{1 + index % 2}/setpoint", {"value_pu": 1.001})
                    for index in range(6)]
        assert [request.result(60)[0] for request in requests] == [200] * 6
        wait_until(lambda: "has not answered" in plant.fetch_json("status")["audit_error"], TIMEOUT_S)
        assert client.send_request("session")[0] == client.send_request("alarms")[0] == 200
        with plant.connect_modbus() as modbus:
            assert not modbus.read_input_registers(0, 2, slave=1).isError()
        assert not page.done()
        volume.with_suffix(".hung").unlink()
        wait_until(lambda: [entry["result"] for entry in client.list_entries("action=setpoint")]
                   == ["acknowledged"] * 6, TIMEOUT_S)
        wait_until(lambda: not plant.fetch_json("status")["audit_error"], TIMEOUT_S)


def test_host_whose_volume_hangs_accepts_no_removed_token(volume):
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        hosts.environments["c"] = {"AUDIT_VOLUME": f"{volume}_c"}
        hosts.start_hosts(*"abc")
        wait_for_run(hosts)
        wait_for_redundancy(hosts)
        client = Client(f"{hosts.addresses['c']}:{hosts.http_port}", add_user("a", "ann", "viewer"))
        assert client.send_request("session")[0] == 200
        Path("volume_c.hung").touch()
        run_peerex("user", "remove", "ann", "--directory", "a")
        hosts.wait_for_status("c", lambda status: status["audit_error"])
        assert client.send_request("session")[0] == 503
        Path("volume_c.hung").unlink()
        wait_until(lambda: client.send_request("session")[0] == 401, TIMEOUT_S)


def test_host_without_a_majority_refuses_changes_logs_none_and_ends_its_downloads():
    with prepare_hosts(SHARES_WITHOUT_RACKS) as hosts, socket.socket() as download:
        hosts.start_hosts(*"abc")
        executor = wait_for_redundancy(hosts)["run"]["simulator_host"]
        follower = "c" if executor != "c" else "b"
        address = f"{hosts.addresses[follower]}:{hosts.http_port}"
        viewer, engineer = Client(address, add_user(executor, "ann", "viewer")), Client(address, hosts.read_token("a"))
        viewer.fill_audit_log(800)
        download.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
        download.connect((hosts.addresses[follower], hosts.http_port))
        download.sendall(f"GET /api/v1/audit?format=csv HTTP/1.0\r\nHost: {address}\r\n"
                         f"Authorization: Bearer {viewer.token}\r\n\r\n".encode())
        assert b" 200 " in download.recv(100)
        hosts.proxy.isolated_hosts = {follower}
        wait_until(lambda: engineer.send_request("status")[0] == 503, TIMEOUT_S)
        assert len(download.makefile("rb").read()) < 400_000
        for path, body in [("units/u01/setpoint", {"value_pu": 1.001}), ("faults", LATE_FAULT),
                           ("station/setpoint", {"mode": "bus_voltage", "value_pu": 1.001})]:
            status, reply = engineer.send_request(path, body)
            assert (status, reply["result"]) == (503, "refused")
        hosts.proxy.isolated_hosts = set()
        wait_for_redundancy(hosts)
        hosts.wait_for_status(follower)
        assert engineer.list_entries("user=plant-token") == []


def test_old_value_is_that_of_a_station_request_which_the_gateway_has_not_seen():
    with start_plant(*SMALL_PLANT) as plant:
        plant.wait_for_time(plant.inject_fault("isolate", "gateway2"))
        wait_until(lambda: plant.send_request("station/setpoint", {"mode": "bus_voltage", "value_pu": 1.001})[0] == 200)
        assert plant.send_request("units/u01/setpoint", {"value_pu": 1.002}, 1)[0] != 200
        entry = connect_client(plant).list_entries()[-1]
        assert (entry["old_mode"], entry["old_value"]) == ("bus_voltage", 1.001)


def flip_bit(path):
    with path.open("r+b") as file:
        file.seek(path.read_bytes().rindex(b"forbidden"))
        file.write(b"g")


@pytest.mark.parametrize("damage_file", [flip_bit, Path.unlink])
@pytest.mark.parametrize("is_closed", [False, True])
def test_file_that_is_damaged_on_one_host_is_repaired_before_the_next_run(damage_file, is_closed):
    def connect_host(name):
        return Client(f"{hosts.addresses[name]}:{hosts.http_port}", token)

    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        hosts.start_hosts(*"abc")
        wait_for_run(hosts)
        wait_for_redundancy(hosts)
        token = add_user("a", "ann", "viewer")
        connect_host("a").fill_audit_log(2200 if is_closed else 10)
        expected_text = connect_host("a").download_csv()
        path = Path("a/operator/audit/00000001.log")
        expected_bytes = path.read_bytes()
        damage_file(path)
        if is_closed:
            for name in "bc":
                run_peerex("backup", f"{name}.tar.zst", "--directory", name)
            wait_until(lambda: "00000001.log was changed" in Path("a.log").read_text(), TIMEOUT_S)
            wait_for_redundancy(hosts)
            hosts.wait_for_status("a")
        stop_plant(hosts)
        assert path.read_bytes() == expected_bytes
        hosts.start_hosts(*"abc")
        wait_for_run(hosts, 2)
        wait_for_redundancy(hosts)
        for name in "abc":
            hosts.wait_for_status(name)
            assert connect_host(name).download_csv() == expected_text


def test_hosts_derive_the_results_that_no_gateway_reports(monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", build_library("lost_audit_result.c"))
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        hosts.start_hosts(*"abc")
        wait_for_run(hosts)
        wait_for_redundancy(hosts)
        clients = [Client(f"{hosts.addresses[name]}:{hosts.http_port}", hosts.read_token(name)) for name in "abc"]
        replies = [clients[0].send_request("units/u01/setpoint", {"value_pu": 1.001})[1],
                   clients[0].send_request("station/setpoint", {"mode": "bus_voltage", "value_pu": 1.0})[1]]
        assert [reply["result"] for reply in replies] == ["acknowledged"] * 2
        for client in clients:
            entries = client.list_entries()
            assert [(entry["result"], entry["request_id"]) for entry in entries] == [
                ("acknowledged", reply["request_id"]) for reply in replies]
            assert entries[0]["version"] == replies[0]["version"]
