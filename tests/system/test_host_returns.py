"""`peerex host` with a host that returns at once or with another run's disk, and the exit status of `--local`."""

import os
import re
import shutil
import signal
from pathlib import Path

from background import (
    MARKER_EVENT,
    compute_inprocess_digest,
    kill_host,
    read_report,
    start_peerex,
    wait_for_exit,
    wait_for_fault,
    wait_for_marker,
)
from host_proxy import bind_port, start_proxy
from program import wait_until, write_scenario

RACK_SHARES = {"control": "stations = [1]", "rack1": "racks = [1]", "rack2": "racks = [2]"}


def test_archive_host_that_returns_between_two_callbacks_is_recomputed():
    write_scenario(
        "duration_ms = 1500\nplant.unit_count = 2\nrecorder = { pre_trigger_ms = 50, post_trigger_ms = 100 }\n"
        f'{MARKER_EVENT}[[event]]\nat_ms = 5\ntype = "trigger_record"\ntarget = "u01"\n'
    )
    # At this speed the callbacks, which are 64 cycles apart, leave 6.4 s for the restart.
    with start_proxy({"control": "stations = [1]", "storage": 'nodes = ["archive*"]'}) as proxy:
        with proxy.start_hosts("--speed", 0.01) as hosts:
            wait_for_marker("control")
            kill_host(hosts["storage"])
            shutil.rmtree("storage")
            with proxy.start_host("storage"):
                wait_until(lambda: list(Path("control/recovery").glob("interrupted-*")), 120)
                assert "it has an archive" in wait_for_exit(hosts["control"])
    report = read_report("control")
    assert report["metrics"]["records_complete"] == 6
    assert report["digest"] == compute_inprocess_digest("scenario.toml")


def test_host_with_the_disk_of_an_earlier_run_is_refused_and_the_others_finish():
    write_scenario(f"duration_ms = 2500\nplant.unit_count = 2\n{MARKER_EVENT}")
    with start_proxy(RACK_SHARES) as proxy:
        # Each logged crash raises the version of the earlier run's agreement.
        with proxy.start_hosts("--speed", 0.1) as hosts:
            table = wait_for_marker("control")
            for node in ("u01.b1", "u01.b2", "u01.b3"):
                agreement = Path("rack1/recovery/agreement")
                os.kill(table[node], signal.SIGKILL)
                wait_until(lambda: node.encode() in agreement.read_bytes())
            for process in hosts.values():
                kill_host(process)
        Path("rack1").rename("earlier-rack1")
        for name in ("control", "rack2"):
            shutil.rmtree(name)

        with proxy.start_hosts("--speed", 0.25) as hosts:
            wait_for_marker("control")
            kill_host(hosts["rack1"])
            wait_for_fault("control", "u01.c1")
            shutil.rmtree("rack1")
            Path("earlier-rack1").rename("rack1")
            with proxy.start_host("rack1") as rack:
                assert "holds another run" in wait_for_exit(rack, expected_status=2)
            wait_for_exit(hosts["control"])
            wait_for_exit(hosts["rack2"])
    assert read_report("control")["verdict"] == "pass"


def test_rack_that_returns_but_cannot_catch_up_does_not_block_the_run():
    write_scenario(f"duration_ms = 1000\nplant.unit_count = 2\n{MARKER_EVENT}")
    listener, udp_socket = bind_port()
    with listener, udp_socket, start_proxy(RACK_SHARES) as proxy, proxy.start_hosts("--speed", 0.25) as hosts:
        wait_for_marker("control")
        kill_host(hosts["rack1"])
        shutil.rmtree("rack1")
        # An empty disk must read both other hosts, but this placement has a silent port for rack2.
        placement = Path("rack1.toml").read_text().replace(
            f"port = {proxy.sockets['rack2'].getsockname()[1]}\n", f"port = {listener.getsockname()[1]}\n")
        arguments = ["--placement", write_scenario(placement, "cut.toml"), "--name", "rack1", "--output", "rack1"]
        with start_peerex("host", "scenario.toml", *arguments, "--jobs", 1):
            wait_until(Path("control/report.json").exists, 120)
            wait_for_exit(hosts["control"])
    assert read_report("control")["hosts"][0]["rejoin_count"] == 0


def test_local_hosts_exit_with_the_verdict_of_the_host_that_recomputes():
    write_scenario(f"duration_ms = 1500\nplant.unit_count = 2\nnetwork.trunk_delay_us = 380\n{MARKER_EVENT}")
    arguments = ["--local", 5, "--output", "run", "--jobs", 1, "--speed", 0.1]
    with start_peerex("host", "scenario.toml", *arguments) as launcher:
        process_ids = {}
        while len(process_ids) < 5:
            process_ids.update(re.findall(r"host (\w+) is process (\d+)", launcher.stdout.readline()))
        wait_for_marker("run/host1")
        os.kill(int(process_ids["host2"]), signal.SIGSTOP)
        os.kill(int(process_ids["host1"]), signal.SIGKILL)
        wait_until(lambda: "recomputes" in Path("run/host3.log").read_text())
        os.kill(int(process_ids["host2"]), signal.SIGCONT)
        assert "Verdict: fail" in wait_for_exit(launcher, expected_status=1)
