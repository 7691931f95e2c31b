"""The life cycle of the node processes of the lockstep runtime."""

import os
import re
import resource
import shutil
import signal
import tempfile
from pathlib import Path

import pytest
from background import (
    MARKER_EVENT,
    compute_inprocess_digest,
    is_process_alive,
    read_process_table,
    read_replay_events,
    read_report,
    start_peerex,
    wait_for_exit,
    wait_for_fault,
    wait_for_marker,
)
from program import PROGRAM, run_peerex, wait_until, write_scenario


def write_two_units(duration_ms):
    return write_scenario(f"duration_ms = {duration_ms}\nplant.unit_count = 2\n{MARKER_EVENT}")


def read_pss_kib(process_id):
    return int(re.search(r"^Pss:\s+(\d+)", Path(f"/proc/{process_id}/smaps_rollup").read_text(), re.MULTILINE)[1])


def test_bad_scenario_starts_nothing():
    scenario = write_scenario('[[event]]\nat_ms = 1\ntype = "crash"\ntarget = "u07.c9"\n')
    result = run_peerex("run", scenario, "--output", "run", expected_status=2)
    assert "scenario.toml:4" in result.stderr and "u07.c9" in result.stderr
    assert not Path("run").exists()


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_no_process_outlives_the_launcher(signal_number):
    def restore_interrupt():
        signal.signal(signal.SIGINT, signal.SIG_DFL)

    with start_peerex(
        "run", write_two_units(600_000), "--output", "run", "--speed", 0.2, preexec_fn=restore_interrupt
    ) as launcher:
        table = wait_for_marker("run")
        fork_servers = Path(f"/proc/{launcher.pid}/task/{launcher.pid}/children").read_text().split()
        os.kill(table["u01.c1"], signal.SIGSTOP)
        wait_for_fault("run", "u01.c1")
        os.killpg(launcher.pid, signal_number)
        assert launcher.wait(timeout=60) != 0
    wait_until(lambda: not any(map(is_process_alive, [*fork_servers, *table.values()])))
    run_peerex("check", "run", expected_status=3)


@pytest.mark.exclusive
def test_reference_plant_runs_as_an_ordinary_user_within_the_limits():
    def limit_open_files():
        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))

    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o1777)
        scenario = shutil.copy(write_scenario(f"duration_ms = 300\n{MARKER_EVENT}"), directory)
        run_directory = Path(directory, "run")
        options = {"program": shutil.copy(PROGRAM, directory), "cwd": directory, "preexec_fn": limit_open_files}
        if os.geteuid() == 0:
            options.update(user="nobody", group="nogroup", extra_groups=[])
        with start_peerex("run", scenario, "--output", run_directory, "--speed", 0.2, **options) as launcher:
            table = wait_for_marker(run_directory)
            launcher.send_signal(signal.SIGSTOP)
            total_pss_kib = sum(map(read_pss_kib, [launcher.pid, *table.values()]))
            launcher.send_signal(signal.SIGCONT)
            wait_for_exit(launcher)
        assert len(set(table.values())) == 723
        assert total_pss_kib < 2 * 1024 * 1024
        assert read_report(run_directory)["process_count"] == 724
        assert not any(map(is_process_alive, table.values()))


def test_two_runs_at_once_do_not_collide():
    scenario = write_two_units(500)
    with (
        start_peerex("run", scenario, "--output", "first", "--speed", 0.5) as first,
        start_peerex("run", scenario, "--output", "second", "--speed", 0.5) as second,
    ):
        wait_for_exit(first)
        wait_for_exit(second)
    assert not set(read_process_table("first").values()) & set(read_process_table("second").values())
    assert read_report("first")["digest"] == read_report("second")["digest"] == compute_inprocess_digest(scenario)


@pytest.mark.parametrize("transport", ["udp", "shm"])
def test_unscripted_faults_are_reported_and_replayable(transport):
    scenario = write_scenario(
        f"duration_ms = 2500\nplant.unit_count = 3\noperators.rate_per_s = 100\n{MARKER_EVENT}"
        '[[event]]\nat_ms = 5\ntype = "trigger_record"\ntarget = "u*"\n'
    )
    killed_nodes = ["u01.c1", "u01.s2", "u01.b3", "gateway1", "archive1"]
    stopped_nodes = ["u03.c4", "u03.s1", "u03.b1", "gateway1", "archive1"]
    with start_peerex("run", scenario, "--output", "run", "--transport", transport, "--speed", 0.5) as launcher:
        table = wait_for_marker("run")
        for node in [*stopped_nodes, "u02.c2"]:
            os.kill(table[node], signal.SIGSTOP)
        for node in stopped_nodes:
            wait_for_fault("run", node)
            os.kill(table[node], signal.SIGCONT)
        for node in killed_nodes:
            os.kill(table[node], signal.SIGKILL)
        wait_for_exit(launcher)

    faults = {(event["type"], event["target"]) for event in read_replay_events("run")}
    assert faults >= {("crash", node) for node in killed_nodes}
    assert faults >= {("pause", node) for node in [*stopped_nodes, "u02.c2"]}
    assert ",crash,u01.c1,1" in run_peerex("export", "run", "events").stdout
    assert "u01.b3" in Path("run/report.html").read_text()
    assert compute_inprocess_digest("run/replay.toml") == read_report("run")["digest"]


def test_scripted_crash_ends_a_stop_from_outside():
    crash = '[[event]]\nat_ms = 1500\ntype = "crash"\ntarget = "u01.c1"\nduration_ms = 200\n'
    scenario = write_scenario(write_two_units(2200).read_text() + crash)
    with start_peerex("run", scenario, "--output", "run", "--speed", 0.3) as launcher:
        os.kill(wait_for_marker("run")["u01.c1"], signal.SIGSTOP)
        assert "1 rejoined" in wait_for_exit(launcher)
    assert [event["type"] for event in read_replay_events("run") if event["target"] == "u01.c1"] == ["crash", "pause"]
    assert compute_inprocess_digest("run/replay.toml") == read_report("run")["digest"]


def test_low_limit_of_open_files_is_named_or_leaves_the_digest_unchanged():
    scenario = write_scenario("""duration_ms = 1500
        plant.unit_count = 1
        recorder = { pre_trigger_ms = 50, post_trigger_ms = 100 }
        event = [{ at_ms = 100, type = "trigger_record", target = "u01" }]""")
    digest = compute_inprocess_digest(scenario)
    for limit in range(28, 46, 2):
        with start_peerex("run", scenario, "--output", f"run{limit}", "--jobs", 2,
                          preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))) as launcher:
            output = launcher.communicate(timeout=600)[0]
        assert digest in output or (launcher.returncode == 3 and "open files" in output and "Digest" not in output)


@pytest.mark.parametrize("crash_ms", [1, 300])
def test_stopped_fork_server_does_not_block_a_crash_or_a_restart(crash_ms):
    scenario = write_scenario(f'duration_ms = 600\nplant.unit_count = 2\n{MARKER_EVENT}[[event]]\ntype = "crash"\n'
                              f'target = "u02.c1"\nat_ms = {crash_ms}\nduration_ms = {350 - crash_ms}\n')
    with start_peerex("run", scenario, "--output", "run", "--speed", 0.25) as process:
        wait_for_marker("run")
        node_status = Path(f"/proc/{read_process_table('run')['u02.c2']}/stat").read_text()
        os.kill(int(node_status.rpartition(") ")[2].split()[1]), signal.SIGSTOP)
        assert process.wait(120) == 0
