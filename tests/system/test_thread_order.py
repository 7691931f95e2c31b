"""Orders of threads and hosts that only a loaded machine produces by itself."""

import subprocess
from pathlib import Path

import pytest
from background import wait_for_exit
from host_proxy import start_proxy
from program import build_library, run_peerex, write_scenario

SCENARIO = "duration_ms = 20\nplant.unit_count = 1\n"
SHARES = {"control": "stations = [1]", "rack1": "racks = [1]", "rack2": "racks = [2]"}


def test_move_to_huge_pages_unmaps_nothing_that_another_thread_has_mapped(monkeypatch):
    marker = Path("reused").resolve()
    monkeypatch.setenv("LD_PRELOAD", build_library("reused_mapping.c"))
    monkeypatch.setenv("REUSED_MAPPING_MARKER", str(marker))
    run_peerex("run", write_scenario(SCENARIO), "--jobs", 1, "--output", "run")
    assert marker.exists()


def remove_finished_markers(directory):
    """Leaves the files of hosts that were killed after the run's end, and before they had finished."""
    for path in Path(directory).glob("*/recovery/finished"):
        path.unlink()


def test_hosts_that_resume_an_ended_run_wait_for_one_that_starts_later():
    write_scenario(SCENARIO)
    settings = "failure_timeout_ms = 10000"
    with start_proxy(SHARES) as proxy:
        with proxy.start_hosts(settings=settings) as hosts:
            for process in hosts.values():
                wait_for_exit(process)
        remove_finished_markers(".")
        with proxy.start_hosts(names=["rack1", "rack2"], settings=settings) as racks:
            with pytest.raises(subprocess.TimeoutExpired):
                racks["rack1"].wait(2)
            with proxy.start_host("control", settings=settings) as control:
                assert "Verdict: pass" in wait_for_exit(control)
            for process in racks.values():
                wait_for_exit(process)


def test_host_resumes_an_ended_run_if_its_threads_start_after_the_others_have_exited(monkeypatch):
    arguments = ["host", write_scenario(SCENARIO), "--local", 3, "--output", "run", "--jobs", 1]
    run_peerex(*arguments)
    remove_finished_markers("run")
    monkeypatch.setenv("LD_PRELOAD", build_library("delayed_threads.c"))
    monkeypatch.setenv("DELAYED_THREADS_LOG", "run/host2.log")
    run_peerex(*arguments)
    assert Path("run/host2/recovery/finished").exists(), Path("run/host2.log").read_text()
