"""The realtime runtime. No test assumes that the host keeps deadlines, so the verdict may be `pass` or `fail`."""

import csv
import os
import signal
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from background import (
    MARKER_EVENT,
    is_process_alive,
    read_process_table,
    read_report,
    start_peerex,
    wait_for_fault,
    wait_for_marker,
)
from program import run_peerex, wait_until, write_scenario

HEADER = "plant.unit_count = 2\noperators.rate_per_s = 100\nrecorder = { pre_trigger_ms = 50, post_trigger_ms = 50 }\n"

# at_ms, type, target and parameters. Each event that has a duration lasts 40 ms.
EVERY_EVENT = [
    (20, "trigger_record", "u01", ""),
    (30, "setpoint", "u01", 'value_pu = 1.002\nrequest_id = "raise"'),
    (1, "crash", "u01.c1", 'disk = "empty"\nafter_acknowledgement = "raise"'),
    (1, "sensor_fault", "u01.s2", 'mode = "nan"\nafter_acknowledgement = "raise"'),
    (100, "pause", "u02.b1", ""),
    (100, "isolate", "u02.c1", ""),
    (200, "slow", "u02.c2", "delay_us = 1500"),
    (200, "babble", "u02.s1", 'traffic_class = "control"\nrate_mbit_s = 100'),
    (300, "clock_error", "u02.c3", "offset_us = 2500"),
    (300, "disk_fault", "u01.c2", 'mode = "sync_error"'),
    (310, "setpoint", "u01", "value_pu = 1.001"),
    (400, "wrong_output", "u01.c3", "value_pu = -0.5"),
    (400, "link_noise", "u02.c1/b", "corrupt_ratio = 0.3\nduplicate_ratio = 0.3"),
    (450, "link_down", "a.hall/up", ""),
    (500, "switch_reboot", "b.room", ""),
    (560, "grid_fault", None, "reactance_pu = 0.1"),
    (620, "grid_voltage", None, "value_pu = 0.99"),
    (620, "line_trip", None, "line = 1"),
    (780, "load_rejection", "u02", ""),
]


def write_every_event_scenario():
    text = f"duration_ms = 800\n{HEADER}"
    for at_ms, event_type, target, parameters in EVERY_EVENT:
        text += f'[[event]]\nat_ms = {at_ms}\ntype = "{event_type}"\n{parameters}\n'
        text += f'target = "{target}"\n' if target else ""
        text += "" if event_type in ("setpoint", "trigger_record") else "duration_ms = 40\n"
    write_scenario(text)


def start_realtime(speed, **options):
    arguments = ["--runtime", "realtime", "--speed", speed, "--jobs", 2]
    return start_peerex("run", "scenario.toml", "--output", "run", *arguments, **options)


def wait_for_safe_report(launcher, run_directory="run"):
    output = launcher.communicate(timeout=600)[0]
    assert launcher.returncode in (0, 1, 3), output
    report = read_report(run_directory)
    assert launcher.returncode != 3 or report["verdict"] == "undecided", output
    assert (report["runtime"], report["clock"]) == ("realtime", "host")
    promises = report["promises"].values()
    assert [violation for promise in promises for violation in promise["violations"] if violation["safety"]] == []
    return report


def read_table(name, *arguments, run_directory="run"):
    return list(csv.DictReader(run_peerex("export", run_directory, name, *arguments).stdout.splitlines()))


def find_event(report, event_type, target):
    return next(event for event in report["events"] if (event["type"], event["target"]) == (event_type, target))


def list_fresh_times_us(bridge):
    return [float(row["time_us"]) for row in read_table("bridges", "--node", bridge) if row["held"] == "0"]


def find_udp_addresses(process_id):
    """Returns the local addresses of the process's own UDP sockets."""
    links = {os.readlink(path) for path in Path(f"/proc/{process_id}/fd").iterdir()}
    rows = [line.split() for line in Path("/proc/net/udp").read_text().splitlines()[1:]]
    addresses = {tuple(row[1].split(":")) for row in rows if f"socket:[{row[9]}]" in links}
    return [(socket.inet_ntoa(bytes.fromhex(host)[::-1]), int(port, 16)) for host, port in addresses]


@contextmanager
def overload_cpu():
    """Yields the options that confine a process to one CPU, which two busy loops also use."""
    cpu = max(os.sched_getaffinity(0))
    options = {"preexec_fn": lambda: os.sched_setaffinity(0, {cpu})}
    with ExitStack() as stack:
        for _ in range(2):
            process = stack.enter_context(subprocess.Popen([sys.executable, "-c", "while True: pass"], **options))
            stack.callback(process.kill)
        yield options


@pytest.mark.exclusive
def test_every_event_type_takes_effect():
    write_every_event_scenario()
    with start_realtime(0.1) as launcher:
        report = wait_for_safe_report(launcher)
    assert len(report["events"]) == len(EVERY_EVENT)
    assert report["metrics"]["records_complete"] >= 6
    assert report["metrics"]["max_voltage_error_pct"] > 10
    assert {"u01.c1", "u02.c1", "u02.c3"} <= {rejoin["node"] for rejoin in report["rejoins"]}
    assert all(sum(port["drop_count"] for port in lan["ports"]) > 0 for lan in map(report["network"].get, "ab"))
    expected_alarms = {
        ("node_dead", "u01.c1"),
        ("node_dead", "u02.c1"),
        ("sensor_rejected", "u01.s2"),
        ("disk_error", "u01.c2"),
        ("peer_outvoted", "u01.c3"),
    }
    assert expected_alarms <= {(row["alarm"], row["subject"]) for row in read_table("alarms")}
    for name in ("latency", "wake_lateness"):
        figures = report["realtime"][name]
        assert 0 < figures["p50_us"] <= figures["p99_us"] <= figures["p999_us"] <= figures["max_us"]
    run_peerex("check", "run", expected_status=launcher.returncode)


@pytest.mark.parametrize("speed", [0.2, 0.35, 1, 10, 1000])
def test_safety_holds_on_an_overloaded_cpu(speed):
    write_every_event_scenario()
    with overload_cpu() as options, start_realtime(speed, **options) as launcher:
        report = wait_for_safe_report(launcher)
    if speed == 1000:
        assert report["verdict"] == report["promises"]["freshness"]["verdict"] == "fail"
        assert report["realtime"]["fresh_cycle_pct"] < 50 and report["realtime"]["misses"]


@pytest.mark.exclusive
def test_outside_signals_become_events_and_foreign_datagrams_are_counted():
    write_scenario(f"duration_ms = 800\n{HEADER}{MARKER_EVENT}")
    with start_realtime(0.1) as launcher:
        processes = wait_for_marker("run")
        addresses = find_udp_addresses(processes["u01.c3"]) + find_udp_addresses(processes["lan.b"])
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
            for address in addresses:
                assert address[0] == "127.0.0.1"
                for size in (0, 100, 60000):
                    sender.sendto(bytes(size), address)
        os.kill(processes["u01.b1"], signal.SIGSTOP)
        os.kill(processes["u01.c2"], signal.SIGKILL)
        os.kill(processes["lan.a"], signal.SIGKILL)
        wait_for_fault("run", "u01.b1")
        time.sleep(0.3)
        os.kill(processes["u01.b1"], signal.SIGCONT)
        report = wait_for_safe_report(launcher)
    assert report["transport"]["foreign_datagram_count"] == 3 * len(addresses) > 0
    assert find_event(report, "switch_reboot", "a.room")["end_us"] is None

    pause = find_event(report, "pause", "u01.b1")
    fresh_times_us = list_fresh_times_us("u01.b1")
    assert not [time_us for time_us in fresh_times_us if pause["start_us"] < time_us < pause["end_us"]]
    assert fresh_times_us[-1] > pause["end_us"] > pause["start_us"] + 25_000

    last_row = read_table("controllers", "--node", "u01.c2")[-1]
    assert 0 < find_event(report, "crash", "u01.c2")["start_us"] - float(last_row["time_us"]) < 1


@pytest.mark.exclusive
def test_plant_recovers_from_a_stop_of_the_physics():
    write_scenario(f"duration_ms = 500\n{HEADER}{MARKER_EVENT}")
    with start_realtime(0.1) as launcher:
        physics = wait_for_marker("run")["physics"]
        os.kill(physics, signal.SIGSTOP)
        time.sleep(1)
        os.kill(physics, signal.SIGCONT)
        report = wait_for_safe_report(launcher)
    assert report["verdict"] == "fail" and report["metrics"]["max_miss_run"] > 90
    assert list_fresh_times_us("u01.b1")[-1] > 400_000


@pytest.mark.exclusive
def test_plant_runs_while_the_launcher_is_stopped():
    write_scenario(f"duration_ms = 300\n{HEADER}{MARKER_EVENT}")
    with start_realtime(0.1) as launcher:
        wait_for_marker("run")
        launcher.send_signal(signal.SIGSTOP)
        time.sleep(3.2)
        launcher.send_signal(signal.SIGCONT)
        wait_for_safe_report(launcher)
    assert list_fresh_times_us("u01.b1")[-1] > 250_000


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_no_process_outlives_the_launcher(signal_number):
    write_scenario(f"duration_ms = 60000\n{HEADER}{MARKER_EVENT}")
    with start_realtime(0.2) as launcher:
        processes = wait_for_marker("run")
        assert {"lan.a", "lan.b", "physics", "monitor"} <= set(processes)
        os.kill(processes["lan.a"], signal.SIGSTOP)
        os.killpg(launcher.pid, signal_number)
        launcher.wait(60)
    wait_until(lambda: not any(map(is_process_alive, processes.values())))


def test_loss_of_the_physics_gives_no_verdict():
    write_scenario(f"duration_ms = 60000\n{HEADER}{MARKER_EVENT}")
    with start_realtime(0.2) as launcher:
        os.kill(wait_for_marker("run")["physics"], signal.SIGKILL)
        assert "process physics has ended" in launcher.communicate(timeout=60)[0]
    assert launcher.returncode == 3
    assert not any(map(is_process_alive, read_process_table("run").values()))


@pytest.mark.parametrize("arguments", [("--transport", "shm"), ("--transport", "unix"), ("--capture", "a.hall/up")])
def test_unsupported_option_is_refused(arguments):
    scenario = write_scenario("duration_ms = 10\n")
    result = run_peerex("run", scenario, "--output", "run", "--runtime", "realtime", *arguments, expected_status=2)
    assert arguments[0] in result.stderr and not Path("run").exists()


@pytest.mark.exclusive
def test_stop_during_the_warm_up_gives_a_valid_replay():
    write_scenario("duration_ms = 50\nplant.unit_count = 1")
    with start_realtime(0.025) as launcher:
        process_id = wait_until(lambda: read_process_table("run"))["u01.b1"]
        os.kill(process_id, signal.SIGSTOP)
        wait_for_fault("run", "u01.b1")
        os.kill(process_id, signal.SIGCONT)
        wait_for_safe_report(launcher)
