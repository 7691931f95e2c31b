"""A process that a debugger holds is killed after a timeout, and takes nothing else with it."""

import ctypes
import os
import signal
import socket
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from background import MARKER_EVENT, read_process_table, read_report, start_peerex, wait_for_marker
from distributed_clients import advance_plant, stop_plant, wait_for_redundancy
from distributed_plant import SHARES_WITHOUT_RACKS, TIMEOUT_S, prepare_hosts, wait_for_log
from ports import find_free_ports
from program import build_library, run_peerex, wait_until, write_scenario
from test_distributed_processes import start_plant
from test_plugins import EXAMPLE, build_plugin, find_twin_process

PTRACE_ATTACH = 16
WAIT_FOR_ALL_CHILDREN = 0x40000000
SCENARIO = "duration_ms = 3000\nplant.unit_count = 2\n" + MARKER_EVENT + "duration_ms = 2000\n"
PACED = ["--jobs", 1, "--speed", 0.5]


@contextmanager
def hold_process(process_id):
    """Attaches like a debugger. Even after a kill, the parent cannot reap the process before the context ends."""
    assert ctypes.CDLL(None).ptrace(PTRACE_ATTACH, process_id, 0, 0) == 0
    try:
        yield
    finally:
        with suppress(ProcessLookupError, ChildProcessError):
            os.kill(process_id, signal.SIGKILL)
            while os.WIFSTOPPED(os.waitpid(process_id, WAIT_FOR_ALL_CHILDREN)[1]):
                pass


def wait_for_verdict(process):
    wait_until(lambda: process.poll() is not None, TIMEOUT_S)
    assert process.returncode == 0, process.communicate()[0]


def compute_digest(scenario, *options):
    run_peerex("run", scenario, "--output", "replay", "--runtime", "inprocess", "--jobs", 1, *options)
    return read_report("replay")["digest"]


@pytest.mark.parametrize("options", [["--transport", "unix"], ["--transport", "shm", "--checkpoint-interval-ms", 64]])
def test_hung_node_becomes_a_crash_event(options):
    with start_peerex("run", write_scenario(SCENARIO), "--output", "run", *PACED, *options) as launcher:
        with hold_process(wait_for_marker("run")["u01.c2"]):
            wait_for_verdict(launcher)
    [crash] = [event for event in read_report("run")["events"] if event["target"] == "u01.c2"]
    assert crash["type"] == "crash" and "hung" in crash["cause"]
    assert read_report("run")["digest"] == compute_digest("run/replay.toml")


def start_run_with_sleeping_node(**variables):
    Path("hang").touch()
    variables.update(LD_PRELOAD=build_library("hung_node.c"), HUNG_NODE_MARKER=os.path.abspath("hang"))
    scenario = write_scenario("duration_ms = 200\nplant.unit_count = 1\n")
    return start_peerex("run", scenario, "--output", "run", "--jobs", 1, env=os.environ | variables)


def test_deadlocked_node_becomes_a_crash_event():
    with start_run_with_sleeping_node() as launcher:
        wait_for_verdict(launcher)
    [crash] = read_report("run")["events"]
    assert crash["target"] == "u01.c1" and "hung" in crash["cause"]


def test_node_that_sleeps_in_a_file_system_call_is_not_hung():
    # The open() of a FIFO sleeps in state S, like a request to a stalled FUSE volume.
    os.mkfifo("fifo")
    with start_run_with_sleeping_node(HUNG_NODE_FIFO=os.path.abspath("fifo")) as launcher:
        # The notices come every 5 s, so the second is after the timeout.
        notices = (line for line in launcher.stdout if "node u01.c1" in line or "hung" in line)
        for _ in range(2):
            assert "still waiting" in next(notices)
        with open("fifo", "r+b", buffering=0):
            wait_for_verdict(launcher)
    assert not read_report("run")["events"]


def test_hung_twin_is_restarted():
    build_plugin(EXAMPLE)
    scenario = write_scenario('regulator.plugin = "law.so"\n' + SCENARIO)
    with start_peerex("run", scenario, "--output", "run", "--allow-plugins", *PACED) as launcher:
        wait_for_marker("run")
        with hold_process(wait_until(lambda: find_twin_process(launcher.pid))):
            wait_for_verdict(launcher)
    assert read_report("run")["digest"] == compute_digest(scenario, "--allow-plugins")


def test_hung_simulator_of_a_station_is_restarted():
    scenario = write_scenario("plant.station_count = 2\n" + SCENARIO)
    with start_peerex("run", scenario, "--output", "run", "--runtime", "inprocess", *PACED) as launcher:
        with hold_process(wait_until(lambda: read_process_table("run").get("s2"))):
            wait_for_verdict(launcher)
    assert "recomputation" in read_report("run")["stations"]["s2"]
    assert read_report("run")["digest"] == compute_digest(scenario)


def test_host_with_a_hung_node_recovers_and_stops():
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        start_plant(hosts)
        with hold_process(read_process_table("a")["u01.c2"]):
            wait_for_log("a", "u01.c2: its process hung")
            advance_plant(hosts, 100, "a")
            wait_for_redundancy(hosts)
            assert stop_plant(hosts) == 0
    assert read_report("a")["digest"] == read_report("b")["digest"]


def test_host_waits_for_the_port_that_a_process_of_its_last_start_still_has():
    run_peerex("keygen", "plant.key")
    port = find_free_ports(1)
    write_scenario(f'host = [{{ name = "a", address = "127.0.0.1", port = {port}, stations = [1] }}]', "placement.toml")
    scenario = write_scenario("duration_ms = 200\nplant.unit_count = 1\n")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as holder:
        holder.bind(("127.0.0.1", port))
        with start_peerex("host", scenario, "--placement", "placement.toml", "--name", "a", "--output", "a") as host:
            # It sleeps only between two attempts.
            wait_until(lambda: host.poll() is not None or "nanosleep" in Path(f"/proc/{host.pid}/wchan").read_text())
            holder.close()
            wait_for_verdict(host)
