"""A station of `peerex host` continues from its checkpoint on another host."""

import os
import shutil
import signal
import time
from contextlib import suppress
from pathlib import Path

import pytest
from background import (
    MARKER_EVENT,
    compute_inprocess_digest,
    kill_host,
    read_process_table,
    read_replay_events,
    read_report,
    start_peerex,
    wait_for_exit,
    wait_for_fault,
    wait_for_marker,
)
from host_proxy import start_proxy
from program import run_peerex, wait_until, write_scenario
from test_cascade import INPROCESS, LONG_TIMEOUT, PACED, SCENARIO, SHARES, assert_run_is_undisturbed
from test_hosts import THREE_HOSTS, write_dump_scenario

OPTIONS = (*PACED, "--checkpoint-interval-ms", 200)
LONG_SCENARIO = SCENARIO.replace("duration_ms = 1300", "duration_ms = 2000")
SPARE_SHARES = {"upper": "stations = [1, 3]", "middle": "stations = [2]", "spare": ""}


def wait_for_copy(host_name, station, min_time_ms=0):
    """Waits until the host has a checkpoint of the station from `min_time_ms` on."""
    path = Path(host_name, f"recovery/replica-{station}/manifest-1")
    wait_until(lambda: path.exists() and int.from_bytes(path.read_bytes()[48:56], "little") >= min_time_ms * 10**6)


def read_restored_time_ms(directory):
    return read_report(directory).get("restored_from_ms", 0)


def test_spare_host_continues_a_lost_station_from_its_checkpoint():
    write_scenario(LONG_SCENARIO)
    with start_proxy(SPARE_SHARES) as proxy, proxy.start_hosts(*OPTIONS) as hosts:
        wait_for_copy("spare", "s2", 400)
        hosts["middle"].kill()
        assert "continues from its checkpoint" in wait_for_exit(hosts["spare"])
        wait_for_exit(hosts["upper"])
    assert read_restored_time_ms("spare/stations/s2") >= 400
    assert not list(Path("spare/recovery").glob("replica-*"))
    assert_run_is_undisturbed("upper", "spare")


@pytest.mark.parametrize("first_mib, second_mib", [(1, 2048), (2048, 1)])
def test_breach_is_kept_when_the_run_continues_with_another_history_limit(first_mib, second_mib):
    write_scenario("""
        duration_ms = 200000
        plant = { unit_count = 1, sensors_per_unit = 3, bridges_per_unit = 2 }
        event = [{ at_ms = 2000, type = "crash", target = "u01.c*", duration_ms = 100 }]""")
    options = ("--runtime", "inprocess", "--history-mib")
    with start_proxy({"upper": "stations = [1]", "spare": ""}) as proxy:
        with proxy.start_hosts(*options, first_mib, "--speed", 10, settings=LONG_TIMEOUT) as hosts:
            wait_for_copy("upper", "s1", 50_000)
            for host in hosts.values():
                kill_host(host)
        with proxy.start_hosts(*options, second_mib, settings=LONG_TIMEOUT) as hosts:
            wait_for_exit(hosts["upper"], 1)
    assert read_restored_time_ms("upper") >= 50_000
    assert read_report("upper")["verdict"] == "outside"


def test_stations_continue_from_different_checkpoints_after_all_hosts_are_killed():
    write_scenario(LONG_SCENARIO)
    with start_proxy(SHARES) as proxy:
        with proxy.start_hosts(*OPTIONS) as hosts:
            wait_for_copy("upper", "s1", 600)
            wait_for_copy("middle", "s2", 600)
            for host in hosts.values():
                kill_host(host)
        # Station 3 starts from 0 ms, and so needs all earlier exchanges of the other two.
        for path in Path().glob("*/recovery/replica-s3"):
            shutil.rmtree(path)
        with proxy.start_hosts(*OPTIONS, settings=LONG_TIMEOUT) as hosts:
            for host in hosts.values():
                wait_for_exit(host)
    directories = ["upper/stations/s1", "middle/stations/s2", "lower/stations/s3"]
    assert [read_restored_time_ms(directory) >= 600 for directory in directories] == [True, True, False]
    assert_run_is_undisturbed(*SHARES)


@pytest.mark.parametrize("magic", [b"peerexCP", b""], ids=["checkpoint", "all_files"])
def test_damaged_copy_costs_only_time(magic):
    write_scenario(LONG_SCENARIO)
    with start_proxy(SPARE_SHARES) as proxy, proxy.start_hosts(*OPTIONS) as hosts:
        wait_for_copy("spare", "s2", 400)
        kill_host(hosts["middle"])
        hosts["spare"].send_signal(signal.SIGSTOP)
        for path in Path("spare/recovery/replica-s2").glob("?" * 32):
            if path.read_bytes().startswith(magic):
                os.truncate(path, 20)
        hosts["spare"].send_signal(signal.SIGCONT)
        assert "warning" in wait_for_exit(hosts["spare"])
        wait_for_exit(hosts["upper"])
    assert read_restored_time_ms("spare/stations/s2") == 0
    assert_run_is_undisturbed("upper", "spare")


def test_checkpoint_has_the_nodes_of_racks_and_the_faults_before_and_after_it():
    write_dump_scenario(3000)
    with start_proxy(THREE_HOSTS) as proxy, proxy.start_hosts(*OPTIONS) as hosts:
        table = wait_for_marker("control")
        os.kill(wait_until(lambda: read_process_table("rack2").get("u01.c2")), signal.SIGKILL)
        wait_for_fault("control", "u01.c2")
        wait_for_copy("rack1", "s1", read_replay_events("control")[-1]["at_ms"] + 10)
        os.kill(table["u02.b1"], signal.SIGKILL)
        wait_until(lambda: all(b"u02.b1" in Path(name, "recovery/log-s1").read_bytes() for name in THREE_HOSTS))
        kill_host(hosts["control"])
        for name in ("rack1", "rack2"):
            wait_for_exit(hosts[name])
    (adopter,) = (name for name in THREE_HOSTS if Path(name, "report.json").exists())
    assert read_restored_time_ms(adopter) > 0
    assert [event["target"] for event in read_replay_events(adopter)[-2:]] == ["u01.c2", "u02.b1"]
    assert read_report(adopter)["metrics"]["records_complete"] == 12
    assert read_report(adopter)["digest"] == compute_inprocess_digest(f"{adopter}/replay.toml")
    run_peerex("check", adopter)


def test_killed_simulator_of_a_run_continues_in_its_directory():
    write_scenario(LONG_SCENARIO)
    with start_peerex("run", "scenario.toml", "--output", "run", "--jobs", 1, *OPTIONS) as process:
        wait_until(lambda: len(list(Path("run/stations/s2/checkpoints").glob("*.checkpoint"))) >= 3)
        os.kill(read_process_table("run")["s2"], signal.SIGKILL)
        wait_for_exit(process)
    assert read_restored_time_ms("run/stations/s2") > 0
    assert read_report("run")["digest"] == compute_inprocess_digest("scenario.toml")


def test_station_leaves_a_slow_host_for_the_spare_one():
    write_scenario(f"duration_ms = 86_400_000\nplant = {{ station_count = 2, unit_count = 2 }}\n{MARKER_EVENT}")
    shares = {"fast": "stations = [1]", "slow": "stations = [2]", "spare": ""}
    with start_proxy(shares) as proxy, proxy.start_hosts(*INPROCESS[:2], settings=LONG_TIMEOUT):
        process_id = wait_until(lambda: read_process_table("slow").get("s2"))

        def has_left_after_a_pause():
            if read_process_table("slow").get("s2") != process_id:
                return True
            for signal_number, duration_s in ((signal.SIGSTOP, 0.3), (signal.SIGCONT, 0.01)):
                with suppress(ProcessLookupError):
                    os.kill(process_id, signal_number)
                time.sleep(duration_s)
            return False

        wait_until(has_left_after_a_pause, 120)
        wait_until(lambda: "s2" in read_process_table("spare/recovery"))
