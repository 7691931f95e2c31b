"""`peerex up --placement`: clients lose nothing while hosts fail, and another host takes over the simulator."""

import json
import shutil
import signal
import sys
from pathlib import Path

import pytest
from browser import open_console
from distributed_plant import SHARES, prepare_hosts, read_runs
from program import SOURCE_DIRECTORY, run_peerex, wait_until
from running_plant import SMALL_PLANT, TIMEOUT_S

sys.path.append(str(SOURCE_DIRECTORY / "tests"))

from audit.distributed_load import DistributedLoad  # noqa: E402
from audit.plant import Gateways  # noqa: E402


def connect_clients(hosts, addresses=("127.0.0.2", "127.0.0.2")):
    ports = [[port, port + 1] for port in (hosts.http_port, hosts.modbus_port)]
    return DistributedLoad(Gateways(list(addresses), *ports, hosts.read_token("a")), seed=1, post_trigger_ms=100)


def wait_for_service(load, *gateways, after_run=0):
    """Waits until each gateway has acknowledged 10 more requests, in a run later than after_run."""
    wait_until(lambda: load.run_number > after_run, TIMEOUT_S)
    start = len(load.clients.attempts)
    for gateway in gateways:
        wait_until(lambda: sum(attempt.result == "acknowledged" and attempt.gateway == gateway
                               for attempt in load.clients.attempts[start:]) >= 10, TIMEOUT_S)


def wait_for_redundancy(load):
    """Waits until all four racks drive, both gateways serve, and the archives have had time to repair each other."""
    wait_for_service(load, "gateway1", "gateway2")
    wait_until(lambda: all(unit["driving_controller_count"] == 4 for unit in load.wait_for_document("status")["units"]),
               TIMEOUT_S)
    names = set(load.record.complete_names)
    for directory in ("d/nodes/archive1", "c/nodes/archive2"):
        wait_until(lambda: all(Path(directory, "records", f"{name}.cfg").exists() for name in names), TIMEOUT_S)


def test_clients_lose_nothing_while_hosts_fail():
    with prepare_hosts(SHARES) as hosts:
        hosts.start_hosts(*SHARES)
        load = connect_clients(hosts)
        with load.generate_load():
            wait_until(lambda: load.record.checksums, TIMEOUT_S)
            faults = [
                (lambda name: hosts.kill_host(name, loses_disk=True), hosts.start_hosts),
                (lambda name: hosts.signal_host(name, signal.SIGSTOP),
                 lambda name: hosts.signal_host(name, signal.SIGCONT)),
                (lambda name: setattr(hosts.proxy, "unreachable_host", name),
                 lambda name: setattr(hosts.proxy, "unreachable_host", "")),
                (hosts.kill_host, hosts.start_hosts),
            ]
            for start_fault, end_fault in faults:
                wait_for_redundancy(load)
                run_number, simulator_host = load.run_number, load.simulator_host
                start_fault(simulator_host)
                wait_for_service(load, "gateway2" if simulator_host == "a" else "gateway1", after_run=run_number)
                assert load.simulator_host != simulator_host
                end_fault(simulator_host)

            wait_for_redundancy(load)
            hosts.kill_host("c", loses_disk=True)
            wait_for_service(load, "gateway1", "gateway2")
            hosts.start_hosts("c")
            wait_for_redundancy(load)

            run_number = load.run_number
            for name in SHARES:
                hosts.kill_host(name)
            hosts.start_hosts(*SHARES)
            wait_for_service(load, "gateway1", "gateway2", after_run=run_number)
        summary = load.summarize()
        print(summary)
        assert not summary["violations"]

        run_peerex("down", "--directory", "d", expected_status=3)
        statuses = {process.wait(TIMEOUT_S) for process in hosts.processes.values()}
        runs = read_runs("b")
        assert statuses == {3}
        assert runs[0]["intervals"][-1]["verdict"] == "no_verdict" and runs[-1]["has_finished"]
        for run, successor in zip(runs, runs[1:]):
            assert successor["first_cycle"] > run["first_cycle"] + run["intervals"][-1]["end_ms"]


def test_commands_work_on_any_host_and_a_restart_keeps_the_disks():
    with prepare_hosts(SHARES) as hosts:
        hosts.start_hosts(*SHARES)
        load = connect_clients(hosts)
        wait_until(lambda: load.read_setpoint(1, "u02"), TIMEOUT_S)
        run_peerex("setpoint", "u02", 1.002, "--directory", "b")
        run_peerex("fault", "trigger_record", "u01", "--directory", "d")
        wait_until(lambda: [record["state"] for record in load.list_records(1).values()] == ["complete"] * 6, TIMEOUT_S)
        wait_until(lambda: load.wait_for_document("status")["plant_ms"] > 1500, TIMEOUT_S)
        assert "simulator's host, a" in run_peerex("echo", "sample", "--directory", "c", expected_status=2).stderr
        run_peerex("down", "--directory", "c")
        assert [process.wait(TIMEOUT_S) for process in hosts.processes.values()] == [0] * 4
        report = json.loads(Path("a/report.json").read_text())
        assert report["verdict"] == "pass" and report["metrics"]["records_complete"] == 6
        run_peerex("check", "a")
        run_peerex("run", "a/replay.toml", "--output", "replay", "--runtime", "inprocess", "--jobs", 1)
        assert json.loads(Path("replay/report.json").read_text())["digest"] == report["digest"]

        assert "pass --placement" in run_peerex("up", "--directory", "b", expected_status=2).stderr
        arguments = [*hosts.list_arguments("c")[:5], "--directory", "b", *SMALL_PLANT]
        assert "belongs to host b" in run_peerex(*arguments, expected_status=2).stderr

        hosts.start_hosts(*SHARES)
        assert load.wait_for_document("units/u02/setpoint")["value_pu"] == 1.002
        assert [run["number"] for run in wait_until(lambda: read_runs("a"))] == [2]


@pytest.mark.parametrize("is_disk_lost", [True, False])
def test_spooled_record_completes_on_the_next_simulator_host(is_disk_lost):
    """A lost disk leaves only the replicas. Otherwise the spools are only on a host that does not simulate again."""
    def list_states():
        return [record["state"] for record in load.list_records(1).values()]

    def list_spools(pattern):
        return list(Path().glob(f"{pattern}/u01.s?/*.bin"))

    with prepare_hosts(SHARES, uses_proxy=False) as hosts:
        hosts.start_hosts(*SHARES)
        load = connect_clients(hosts, ["127.0.0.2", "127.0.0.3"])
        wait_until(lambda: load.read_setpoint(0, "u01"), TIMEOUT_S)
        run_peerex("fault", "crash", "archive*", "--directory", "a")
        run_peerex("fault", "trigger_record", "u01", "--directory", "a")
        # The sensors report this long after they have spooled the whole record.
        wait_until(lambda: list_states() == ["lost"] * 6, TIMEOUT_S)
        spools = sorted(path.read_bytes() for path in list_spools("?/nodes"))
        assert len(spools) == 6
        wait_until(lambda: sorted(path.read_bytes() for path in list_spools("b/operator/spools")) == spools, TIMEOUT_S)
        if is_disk_lost:
            hosts.kill_host("a", loses_disk=True)
        else:
            for name in SHARES:
                hosts.signal_host(name, signal.SIGSTOP)
            for name in SHARES:
                hosts.kill_host(name)
                shutil.rmtree(f"{name}/operator/spools", ignore_errors=True)
            # As if the last run had been on host c.
            for directory in Path("a/nodes").glob("u01.s?"):
                directory.rename(Path("c/nodes", directory.name))
            hosts.start_hosts(*SHARES)
        wait_until(lambda: list_states() == ["complete"] * 6, TIMEOUT_S)
        assert all(load.download_record(1, name) for name in load.list_records(1)) and not load.record.failures
        wait_until(lambda: not list_spools("?/nodes") + list_spools("?/operator/spools"), TIMEOUT_S)


def test_cycles_of_a_simulator_that_was_cut_off_are_no_breach():
    """The simulator's host has no rack, so its bridges hold as soon as it has lost the others."""
    shares = {**SHARES, "a": 'stations = [1]\nnodes = ["gateway1"]', "e": "racks = [1]"}
    with prepare_hosts(shares, uses_proxy=False) as hosts:
        hosts.start_hosts(*shares)
        load = connect_clients(hosts)
        wait_until(lambda: load.wait_for_document("status")["plant_ms"] > 1500, TIMEOUT_S)
        hosts.signal_host("a", signal.SIGSTOP)
        wait_until(lambda: len(read_runs("b")) == 2, TIMEOUT_S)
        hosts.signal_host("a", signal.SIGCONT)
        first = wait_until(lambda: [run for run in read_runs("b") if run["has_finished"]], TIMEOUT_S)[0]
        assert json.loads(Path("a/report.json").read_text())["verdict"] == "outside"
        assert [interval["verdict"] for interval in first["intervals"]] == ["pass", "no_verdict"]


def test_console_follows_a_takeover_and_checked_history_keeps_its_verdict():
    with prepare_hosts(SHARES, uses_proxy=False) as hosts:
        hosts.start_hosts(*SHARES)
        wait_until(lambda: [run for run in read_runs("d") if len(run["intervals"]) == 2], TIMEOUT_S)
        with open_console(f"http://127.0.0.2:{hosts.http_port}/#token={hosts.read_token('d')}") as console:
            console.wait_for_text("header", "1 on a", f"127.0.0.3:{hosts.http_port + 1}")
            hosts.kill_host("a")
            # A candidate's head start is wall time, so on a loaded machine any of them can win.
            successor = wait_until(lambda: read_runs("d")[1:], TIMEOUT_S)[0]["simulator_host"]
            console.wait_for_text("header", f"2 on {successor}", "gateway2")
            console.open_page("unit/u01")
            console.enter_setpoint("1.001")
            console.confirm_write()
            console.wait_for_text("#setpoint-result", "Acknowledged")
        status = json.loads(run_peerex("status", "--json", "--directory", "d").stdout)
        assert status["run"]["simulator_host"] == successor

        hosts.start_hosts("a")
        wait_until(lambda: "host a rejoined" in Path(f"{successor}.log").read_text(), TIMEOUT_S)
        hosts.processes[successor].terminate()
        hosts.processes[successor].wait(TIMEOUT_S)
        first, second = wait_until(lambda: runs[:2] if len(runs := read_runs("a")) == 3 else None, TIMEOUT_S)
        assert [interval["verdict"] for interval in first["intervals"]] == ["pass", "no_verdict"]
        assert first["intervals"][0]["end_ms"] == first["intervals"][1]["start_ms"] > 9000
        assert f"Only host {successor} has stopped" in Path(f"{successor}.log").read_text()
        wait_until(lambda: read_runs("a")[second["number"] - 1]["has_finished"], TIMEOUT_S)


def test_placement_with_two_controllers_on_a_host_has_no_takeover():
    shares = {"a": "stations = [1]", "b": 'racks = [3]\nnodes = ["gateway2"]', "c": "racks = [4]"}
    with prepare_hosts(shares) as hosts:
        hosts.start_hosts(*shares)
        load = connect_clients(hosts)
        wait_until(lambda: load.read_setpoint(1, "u01"), TIMEOUT_S)
        assert "no takeover, because host a has both u01.c1 and u01.c2" in Path("c.log").read_text()
        hosts.kill_host("a")
        wait_until(lambda: "waiting for host a" in Path("b.log").read_text(), TIMEOUT_S)
        assert len(read_runs("b")) == 1
        hosts.start_hosts("a")
        wait_until(lambda: load.read_setpoint(1, "u01"), TIMEOUT_S)
        assert {run["simulator_host"] for run in read_runs("b")} == {"a"}
