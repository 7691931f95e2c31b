"""`run --resume` and `replay` continue from checkpoints with the result of an uninterrupted run."""

import csv
import os
import shutil
import signal
from pathlib import Path

import pytest

from background import kill_host, read_process_table, read_report, start_peerex, wait_for_exit, wait_for_fault
from program import PROGRAM, run_peerex, wait_until, write_scenario
from test_plugins import EXAMPLE, build_plugin

SCENARIO = """
duration_ms = 4000
plant.unit_count = 2
operators.rate_per_s = 20
[[event]]
at_ms = 500
type = "grid_fault"
duration_ms = 30
reactance_pu = 0.3
[[event]]
at_ms = 600
type = "crash"
target = "u01.c2"
duration_ms = 2400
"""
INPROCESS = ["--runtime", "inprocess", "--jobs", 1]
CHECKPOINTS = ["--checkpoint-interval-ms", 500]
TABLES = ("bridges", "controllers", "machines", "deliveries", "events", "alarms")


def list_checkpoints(run_directory="run"):
    return sorted(Path(run_directory, "checkpoints").glob("*.checkpoint"))


def get_time_ms(checkpoint):
    return int(checkpoint.stem) // 10**6


def stop_run(scenario, stop_signal, time_ms, *options, station_directory="run", speed=1):
    """Signals the process group of a paced run, once it has a checkpoint at or after time_ms."""
    with start_peerex("run", scenario, "--output", "run", "--speed", speed, *options) as process:
        wait_until(lambda: any(get_time_ms(path) >= time_ms for path in list_checkpoints(station_directory)), 300)
        if stop_signal == signal.SIGKILL:
            return kill_host(process)
        os.killpg(process.pid, stop_signal)
        return wait_for_exit(process, 3)


def run_whole(scenario, *options):
    """Returns the exit status of an uninterrupted run."""
    with start_peerex("run", scenario, "--output", "whole", "--force", *INPROCESS, *options) as process:
        output = process.communicate(timeout=600)[0]
    assert Path("whole/report.json").exists(), output
    return process.returncode


def resume_run(scenario, *options):
    """Returns the messages of a resumed run, which must have the result of an uninterrupted one."""
    result = run_peerex("run", scenario, "--output", "run", "--resume", *options, expected_status=run_whole(scenario))
    report, expected_report = read_report("run"), read_report("whole")
    for key in ("digest", "verdict", "metrics", "events", "rejoins"):
        assert report[key] == expected_report[key], key
    run_peerex("check", "run", expected_status=result.returncode)
    assert not Path("run/original.report.json").exists()
    return result.stderr


def create_other_build():
    other_program = Path(shutil.copy(PROGRAM, "other")).resolve()
    with other_program.open("ab") as file:
        file.write(b"another build")
    return other_program


def export_table(run_directory, table, start_ms, end_ms):
    return run_peerex("export", run_directory, table, "--from-ms", start_ms, "--to-ms", end_ms).stdout


def test_interrupted_run_saves_a_checkpoint_and_resumes_in_another_runtime():
    scenario = write_scenario(SCENARIO)
    assert "--resume" in stop_run(scenario, signal.SIGINT, 500, *CHECKPOINTS, "--jobs", 2)
    time_ms = get_time_ms(list_checkpoints()[-1])
    assert 0 < read_report("run")["plant_ms"] - time_ms < 10
    assert f"checkpoint at {time_ms} ms" in resume_run(scenario, *INPROCESS)
    assert read_report("run")["restored_from_ms"] == time_ms
    report_text = Path("run/report.json").read_text()
    assert "has finished already" in resume_run(scenario, *INPROCESS)
    assert Path("run/report.json").read_text() == report_text


def test_resume_omits_the_crashes_of_a_sigterm_that_reached_the_nodes_first():
    scenario = write_scenario(SCENARIO)
    with start_peerex("run", scenario, "--output", "run", "--speed", 0.5, "--checkpoint-interval-ms", 100) as process:
        wait_until(list_checkpoints)
        os.kill(read_process_table("run")["u02.c1"], signal.SIGTERM)
        wait_for_fault("run", "u02.c1")
        # Several checkpoints are due before the scenario's own crash.
        wait_until(lambda: "u01.c2" not in read_process_table("run"))
        process.terminate()
        assert "the run was interrupted" in process.communicate(timeout=600)[0]
    assert "continuing from the checkpoint" in resume_run(scenario, *INPROCESS)


def test_run_that_is_killed_twice_resumes_after_losing_its_unsynced_files():
    scenario = write_scenario(SCENARIO)
    stop_run(scenario, signal.SIGKILL, 500, *CHECKPOINTS, *INPROCESS)
    stop_run(scenario, signal.SIGKILL, 2000, *CHECKPOINTS, "--resume", "--jobs", 2)
    assert export_table("run", "events", 0, 1000).count("\n") == 4
    for path in [*Path("run/nodes").rglob("*"), *Path("run/history").rglob("*.index"), Path("run/replay.toml")]:
        if path.is_file():
            os.truncate(path, path.stat().st_size // 2)
    assert "continuing from the checkpoint" in resume_run(scenario, "--jobs", 2)


def test_long_run_resumes_with_the_findings_of_its_deleted_history():
    breach = '[[event]]\nat_ms = 3000\ntype = "crash"\ntarget = "u01.c*"\nduration_ms = 100\n'
    scenario = write_scenario("duration_ms = 80000\nplant.unit_count = 1\noperators.rate_per_s = 2\n" + breach)
    options = ["--history-mib", 1, "--checkpoint-interval-ms", 8000, *INPROCESS]
    stop_run(scenario, signal.SIGKILL, 48000, *options, speed=15)
    # Retention has since deleted segments of the checkpoint before the newest.
    *_, previous, newest = list_checkpoints()
    os.truncate(newest, 1000)
    assert f"checkpoint at {get_time_ms(previous)} ms" in resume_run(scenario, *options)
    assert read_report("run")["verdict"] == "outside"
    assert export_table("run", "machines", 20000, 21000).count("\n") == 1
    run_peerex("replay", "run", "--from-ms", 20000, "--to-ms", 21000, "--output", "window", "--jobs", 1)
    assert export_table("window", "bridges", 0, 80000) == export_table("whole", "bridges", 20000, 21000)


@pytest.mark.parametrize("end_ms, expected_state", [(2100, "pending"), (5000, "complete")])
def test_window_lists_a_record_whose_first_samples_precede_it(end_ms, expected_state):
    scenario = write_scenario("""
        duration_ms = 5000
        plant.unit_count = 1
        event = [{at_ms = 2000, type = "trigger_record", target = "u01"}]""")
    run_peerex("run", scenario, *INPROCESS, "--output", "run")
    run_peerex("replay", "run", "--from-ms", 2000, "--to-ms", end_ms, "--output", "window", "--jobs", 1)
    result = run_peerex("export", "window", "records")
    rows = list(csv.DictReader(result.stdout.splitlines()))
    assert [(row["state"], row["copy_count"]) for row in rows] == [(expected_state, "")] * 6 and not result.stderr
    assert all(Path("window", row["path"]).is_file() for row in rows if expected_state == "complete")


@pytest.mark.parametrize("damaged_part", ["checkpoint", "segment"])
def test_damage_is_reported_and_the_previous_checkpoint_is_used(damaged_part):
    scenario = write_scenario(SCENARIO)
    stop_run(scenario, signal.SIGINT, 1000, *CHECKPOINTS, *INPROCESS)
    *_, previous, newest = list_checkpoints()
    path = newest if damaged_part == "checkpoint" else sorted(Path("run/history").glob("*.segment"))[-2]
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
    messages = resume_run(scenario, *INPROCESS)
    assert str(path) in messages and f"checkpoint at {get_time_ms(previous)} ms" in messages


def test_checkpoints_are_bounded_and_evenly_spread():
    run_whole(write_scenario("duration_ms = 12000\nplant.unit_count = 1"), "--checkpoint-interval-ms", 64)
    times_ms = [0, *map(get_time_ms, list_checkpoints("whole")), 12000]
    assert len(times_ms) == 128 + 2
    assert max(later - earlier for earlier, later in zip(times_ms, times_ms[1:])) == 2 * 64


def test_changed_inputs_are_refused_by_name():
    scenario = write_scenario(SCENARIO)
    stop_run(scenario, signal.SIGINT, 500, *CHECKPOINTS, *INPROCESS)
    report_text = Path("run/report.json").read_text()
    for options, name in [
        (["--seed", 5], ": seed."),
        (["--set", "regulator.droop_pu=0.04"], "regulator.droop_pu"),
        (["--history-mib", 5], "--history-mib"),
        (["--force"], "--force"),
    ]:
        assert name in run_peerex("run", scenario, "--output", "run", "--resume", *options, expected_status=2).stderr
    write_scenario(SCENARIO.replace("at_ms = 600", "at_ms = 601"))
    assert "event.2.at_ms" in run_peerex("run", scenario, "--output", "run", "--resume", expected_status=2).stderr
    assert Path("run/report.json").read_text() == report_text


@pytest.mark.parametrize("station_count", [1, 2])
def test_run_that_was_killed_at_its_start_resumes_after_a_check(station_count):
    scenario = write_scenario(f"duration_ms = 300\nplant.unit_count = 1\nplant.station_count = {station_count}")
    # These are the files of a run that has not yet written inputs.toml.
    for directory in ["run"] if station_count == 1 else ["run/stations/s1", "run/stations/s2"]:
        Path(directory, "nodes/archive1").mkdir(parents=True)
        Path(directory, "replay.toml").touch()
    if station_count > 1:
        shutil.copy(scenario, "run/replay.toml")
    run_peerex("check", "run", expected_status=3)
    assert read_report("run")["verdict"] == "no_verdict"
    assert "computing from 0 ms" in run_peerex("run", scenario, "--output", "run", "--resume", "--jobs", 2).stderr


def test_resume_keeps_a_killed_run_whose_inputs_are_unknown():
    scenario = write_scenario("duration_ms = 600000\nplant.unit_count = 1")
    with start_peerex("run", scenario, "--output", "run", "--runtime", "realtime", "--jobs", 1) as process:
        wait_until(lambda: list(Path("run/history").glob("*.segment")) and Path("run/replay.toml").stat().st_size > 0)
        kill_host(process)
    replay_text = Path("run/replay.toml").read_text()
    options = ["--set", "duration_ms=300", "--output", "run", "--resume", *INPROCESS]
    assert "inputs.toml" in run_peerex("run", scenario, *options, expected_status=2).stderr
    assert Path("run/replay.toml").read_text() == replay_text


def test_checkpoint_of_another_program_is_refused_and_the_run_is_recomputed():
    scenario = write_scenario(SCENARIO)
    other_program = create_other_build()
    with start_peerex("run", scenario, "--output", "run", "--speed", 1, *CHECKPOINTS, program=other_program) as process:
        wait_until(list_checkpoints)
        kill_host(process)
    messages = resume_run(scenario, *INPROCESS)
    assert "this program is" in messages and "computing from 0 ms" in messages


def test_replay_recomputes_a_window_with_its_capture():
    scenario = write_scenario(SCENARIO)
    capture = ["--capture", "u01.c1/a"]
    run_whole(scenario, *CHECKPOINTS, *capture, "--capture-from-ms", 2900, "--capture-to-ms", 3100)
    window = ["--from-ms", 2900, "--to-ms", 3100]
    result = run_peerex("replay", "whole", *window, *capture, "--output", "window", "--jobs", 2)
    assert "checkpoint at 25" in result.stderr and "A replay" in result.stdout
    assert "--max-events" not in result.stdout
    for table in TABLES:
        assert export_table("window", table, 2900, 4000) == export_table("whole", table, 2900, 3100), table
    content = Path("window/captures/u01.c1-a.pcap").read_bytes()
    assert len(content) > 10_000 and content == Path("whole/captures/u01.c1-a.pcap").read_bytes()
    assert "u01.c2 after restarting" in Path("window/report.html").read_text()
    assert "no verdict of its own" in run_peerex("check", "window", expected_status=2).stderr

    run_peerex("replay", "whole", "--from-ms", 3800, "--to-ms", 9000, "--output", "window", "--force", "--jobs", 1)
    assert read_report("window")["digest"] == read_report("whole")["digest"]
    for arguments in (["--output", "whole", *window], ["--output", "late", "--from-ms", 4000, "--to-ms", 5000]):
        run_peerex("replay", "whole", "--force", *arguments, expected_status=2)


def test_replay_of_another_build_has_the_original_verdict_only_with_an_equal_digest():
    with start_peerex("run", write_scenario(SCENARIO), "--output", "run", *INPROCESS,
                      program=create_other_build()) as process:
        wait_for_exit(process)
    replay = ["replay", "run", "--from-ms", 700, "--output", "window", "--force", "--jobs", 1]
    assert "another build of peerex made that run" in run_peerex(*replay, "--to-ms", 900).stderr
    assert read_report("window")["verdict"] == "undecided"
    assert "may not have the original run" in Path("window/report.html").read_text()
    assert "warning" not in run_peerex(*replay, "--to-ms", 4000).stderr
    assert read_report("window")["verdict"] == "pass"


def test_replay_of_a_killed_run_is_undecided():
    scenario = write_scenario(SCENARIO)
    stop_run(scenario, signal.SIGKILL, 1000, *CHECKPOINTS, *INPROCESS)
    run_peerex("replay", "run", "--from-ms", 700, "--to-ms", 900, "--output", "window", "--jobs", 1)
    assert read_report("window")["verdict"] == "undecided"
    run_whole(scenario)
    assert export_table("window", "machines", 0, 4000) == export_table("whole", "machines", 700, 900)


@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGKILL])
def test_cascade_resumes_and_replays(stop_signal):
    scenario = write_scenario("plant.station_count = 2\n" + SCENARIO)
    stop_run(scenario, stop_signal, 1000, *CHECKPOINTS, "--jobs", 2, station_directory="run/stations/s2")
    assert "continuing from the checkpoint" in resume_run(scenario, "--runtime", "inprocess", "--jobs", 4)
    run_peerex("replay", "run", "--from-ms", 700, "--to-ms", 900, "--output", "window", "--jobs", 2)
    for station in ("stations/s1", "stations/s2"):
        expected_rows = export_table(f"whole/{station}", "machines", 700, 900)
        assert export_table(f"window/{station}", "machines", 0, 4000) == expected_rows


def test_plugin_is_resumed_and_replayed_only_with_consent():
    build_plugin(EXAMPLE)
    scenario = write_scenario('unit.u01.regulator.plugin = "law.so"\n' + SCENARIO)
    stop_run(scenario, signal.SIGKILL, 1000, *CHECKPOINTS, "--allow-plugins", "--jobs", 2)
    resume = ["run", scenario, "--output", "run", "--resume", "--jobs", 2]
    replay = ["replay", "run", "--from-ms", 700, "--to-ms", 900, "--output", "window", "--jobs", 2]
    for command in (resume, replay):
        assert "--allow-plugins" in run_peerex(*command, expected_status=2).stderr
    library = Path("law.so").read_bytes()
    Path("law.so").write_bytes(library + b"changed")
    assert "plugin_checksums" in run_peerex(*resume, "--allow-plugins", expected_status=2).stderr
    Path("law.so").write_bytes(library)
    result = run_peerex(*resume, "--allow-plugins", expected_status=run_whole(scenario, "--allow-plugins"))
    assert "continuing from the checkpoint" in result.stderr
    assert read_report("run")["digest"] == read_report("whole")["digest"]
    run_peerex(*replay, "--allow-plugins")
    assert export_table("window", "controllers", 0, 4000) == export_table("whole", "controllers", 700, 900)


def test_run_and_sweep_resume_after_their_directory_has_moved_with_the_plugin(monkeypatch):
    Path("first").mkdir()
    monkeypatch.chdir("first")
    build_plugin(EXAMPLE)
    scenario = write_scenario('unit.u01.regulator.plugin = "law.so"\n' + SCENARIO).name
    stop_run(scenario, signal.SIGINT, 500, *CHECKPOINTS, "--allow-plugins", *INPROCESS)
    sweep = ["sweep", scenario, "--vary", "duration_ms=200,300", "--output", "sweep", "--allow-plugins", "--resume"]
    run_peerex(*sweep)
    os.rename("../first", "../second")
    run_peerex(*sweep)
    result = run_peerex("run", scenario, "--output", "run", "--resume", "--allow-plugins", *INPROCESS,
                        expected_status=run_whole(scenario, "--allow-plugins"))
    assert "continuing from the checkpoint" in result.stderr
    assert read_report("run")["digest"] == read_report("whole")["digest"]
    assert "first/law.so" not in Path("run/replay.toml").read_text()
