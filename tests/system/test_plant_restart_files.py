"""What `up` and `check` do to the files of a plant's directory."""

import fcntl
import itertools
import os
import re
import shutil
import signal
import struct
import subprocess
import tempfile
import tomllib
from pathlib import Path

import pytest
from background import is_process_alive, read_process_table, read_report, start_peerex, wait_for_exit
from program import PROGRAM, run_peerex, wait_until, write_scenario
from running_plant import SHORT_RECORDS, SMALL_PLANT, start_plant


def run_plant_once() -> None:
    with start_plant(*SMALL_PLANT) as plant:
        plant.wait_for_time(100)
        plant.run_command("down")


def test_check_of_a_running_plant_writes_nothing():
    with start_plant(*SMALL_PLANT) as plant:
        plant.wait_for_time(100)
        for path in ["plant", plant.directory]:
            run_peerex("check", path, expected_status=3)
        assert not list(plant.directory.glob("*report*"))
        plant.run_command("down")
    run_peerex("check", "plant")


def test_up_keeps_the_original_reports_with_the_previous_run():
    run_plant_once()
    Path("plant/history/manifest.json").rename("manifest.json")
    run_peerex("check", "plant", expected_status=3)
    Path("manifest.json").rename("plant/history/manifest.json")
    run_plant_once()
    run_peerex("check", "plant/operator/previous")


def test_restart_syncs_the_directory_after_each_file_that_it_replaces():
    run_plant_once()
    Path("plant/operator/token").unlink()
    command = ["up", "--foreground", "--directory", "plant", "--jobs", "1", "--set", "recorder.retention_count=50"]
    with subprocess.Popen(["strace", "-y", "-o", "trace", "-e", "fsync,/^rename", PROGRAM, *command],
                          stdout=subprocess.PIPE, text=True) as process:
        wait_until(lambda: "is running" in process.stdout.readline())
        run_peerex("down", "--directory", "plant")
    for name in ["token", "scenario.toml"]:
        assert re.search(rf'operator/{name}"\) += 0\nfsync\(\d+<\S+/operator>\) += 0', Path("trace").read_text())


def test_ended_replay_keeps_the_whole_grid_profile():
    write_scenario("time_s,frequency_hz\n0,50\n5000,50\n6000,50\n7000,49.8\n", "profile.csv")
    with start_plant(*SMALL_PLANT, "--set", "grid.profile_file=profile.csv", "--max-events", 1) as plant:
        for value_pu in [1.001, 1.002]:
            plant.run_command("setpoint", "u01", value_pu)
        replay_text = Path("plant/replay.toml").read_text()
    assert "stopped_early" in replay_text and "7000000,49.8" in replay_text


def test_up_reads_the_plant_file_that_set_names_again():
    for deadline_us in [300, 350]:
        write_scenario(f"timing.deadline_us = {deadline_us}", "plant.toml")
        with start_plant(*SMALL_PLANT, "--set", "plant_file=plant.toml"):
            assert f"deadline_us = {deadline_us}" in Path("plant/replay.toml").read_text()


def test_generated_traffic_continues_from_the_stored_setpoint():
    with start_plant(*SMALL_PLANT) as plant:
        plant.run_command("setpoint", "u01", 1.03)
    scenario = write_scenario('operators = { rate_per_s = 50, step_pu = 0.00001, target = "u01" }')
    with start_plant(scenario, *SMALL_PLANT) as plant:
        wait_until(lambda: plant.fetch_json("units/u01/setpoint")["value_pu"] != 1.03)
        assert abs(plant.fetch_json("units/u01/setpoint")["value_pu"] - 1.03) < 0.005


def test_second_up_runs_the_events_that_have_a_request_id():
    for value_pu in [1.001, 1.002, 1.002]:
        scenario = write_scenario(f"""event = [
          {{ at_ms = 10, type = "setpoint", target = "u01", value_pu = 1.0005 }},
          {{ at_ms = 60, type = "setpoint", target = "u01", value_pu = {value_pu}, request_id = "raise" }},
          {{ at_ms = 5, type = "pause", target = "u01.c1", duration_ms = 5, after_acknowledgement = "raise" }}]""")
        with start_plant(scenario, *SMALL_PLANT) as plant:
            plant.wait_for_time(300)
            assert plant.fetch_json("units/u01/setpoint")["value_pu"] == value_pu
            assert "1 rejoined" in plant.run_command("down").stdout


def test_down_returns_its_own_verdict_if_the_next_run_has_started():
    with start_plant(*SMALL_PLANT) as plant:
        plant.wait_for_time(100)
        # strace stops `down` as soon as it has sent its request.
        with start_peerex("-o", "trace", "-e", "inject=sendto:signal=STOP", PROGRAM, "down", "--directory", "plant",
                          program=Path("strace")) as down:
            wait_until(lambda: not is_process_alive(plant.process_id))
            with start_plant("--jobs", 1):
                os.killpg(down.pid, signal.SIGCONT)
                assert "Verdict: pass" in down.communicate(timeout=30)[0]
        assert down.returncode == 0


def test_up_completes_an_interrupted_move_of_the_previous_run():
    run_plant_once()
    previous = Path("plant/operator/previous")
    previous.mkdir()
    (previous / "nodes").symlink_to("../../nodes")
    (previous / "replay.toml").hardlink_to("plant/replay.toml")
    Path("plant/report.json").rename(previous / "report.json")
    run_plant_once()
    assert not Path("plant/operator/previous.2").exists()
    run_peerex("check", previous)


def test_replay_starts_from_a_node_directory_that_is_a_link():
    with start_plant(*SMALL_PLANT) as plant:
        plant.run_command("setpoint", "u01", 1.001)
    Path("plant/nodes/u01.c1").rename("moved")
    Path("plant/nodes/u01.c1").symlink_to(Path("moved").resolve())
    run_plant_once()
    assert read_report("plant")["digest"] in run_peerex("run", "plant/replay.toml", "--output", "replay").stdout


def test_set_has_the_same_effect_on_a_stored_scenario_as_on_its_source():
    source = write_scenario("""plant.unit_count = 2
        generator.h = 4
        unit."u*".generator.active_power_pu = 0.5
        unit.u01.generator = { setpoint_pu = 1.03, h = 4 }""")
    stored = write_scenario(run_peerex("show", source).stdout, "stored.toml")
    for path in [source, stored]:
        plant = tomllib.loads(run_peerex("show", path, "--set", "plant.unit_count=3", "--set", "generator.h=5").stdout)
        assert plant["generator"] == {"h": 5}
        assert plant["unit"] == {"u*": {"generator": {"active_power_pu": 0.5}},
                                 "u01": {"generator": {"setpoint_pu": 1.03, "h": 4}}}


def test_export_of_a_killed_plant_detects_an_altered_value():
    with start_plant(*SMALL_PLANT) as plant:
        plant.run_command("setpoint", "u01", 1.0123)
        plant.wait_for_time(plant.read_status()["plant_ms"] + 100)
    assert "1.0123" in run_peerex("export", "plant", "setpoints").stdout
    path = Path("plant/history/unfinished/buffers")
    path.write_bytes(path.read_bytes().replace(struct.pack("<d", 1.0123), struct.pack("<d", 1.0748)))
    result = run_peerex("export", "plant", "setpoints", expected_status=3)
    assert "1.0748" not in result.stdout and "unfinished/buffers" in result.stderr


def test_lock_of_another_process_on_the_state_file_does_not_stop_the_plant():
    with start_plant(*SMALL_PLANT, "--speed", 1000) as plant, open("plant/operator/plant.json") as state_file:
        fcntl.flock(state_file, fcntl.LOCK_SH)
        state_text = state_file.read()
        wait_until(lambda: Path(state_file.name).read_text() != state_text, timeout_s=120)
        plant.run_command("down")


def test_down_syncs_the_history_before_it_stores_the_verdict():
    command = ["up", "--foreground", "--directory", "plant", *map(str, SMALL_PLANT)]
    with subprocess.Popen(["strace", "-y", "-o", "trace", "-e", "fsync,fdatasync", PROGRAM, *command],
                          stdout=subprocess.PIPE, text=True) as process:
        wait_until(lambda: "is running" in process.stdout.readline())
        run_peerex("down", "--directory", "plant")
    trace = Path("trace").read_text().rpartition("plant.json>")[0]
    paths = [Path("plant/replay.toml"), Path("plant/history"), *Path("plant/history").iterdir()]
    assert [path for path in paths if f"{path}>" not in trace] == []


def test_export_of_a_killed_plant_survives_an_unwritten_end_of_its_events():
    with start_plant(*SMALL_PLANT) as plant:
        for node in ["u01.c2", "u02.c2"]:
            plant.wait_for_time(plant.inject_fault("pause", node) + 100)
    rows = {table: run_peerex("export", "plant", table).stdout for table in ["machines", "controllers"]}
    content = Path("plant/replay.toml").read_bytes()
    # The second size ends a line before a required key, and the third lies in the first event's header.
    sizes = [content.rindex(b"u02.c2"), content.rindex(b"target"), content.index(b"[[event]]") + 4]
    for written_size, padded_size in itertools.product(sizes, [0, len(content)]):
        Path("plant/replay.toml").write_bytes(content[:written_size].ljust(padded_size, b"\0"))
        for table, expected_rows in rows.items():
            export = run_peerex("export", "plant", table, expected_status=3)
            assert export.stdout == expected_rows and "replay.toml is incomplete" in export.stderr


def test_glob_of_some_units_is_not_stored_as_plant_wide():
    source = write_scenario('plant.unit_count = 4\nunit."u?[13579]".generator.setpoint_pu = 1.01')
    stored = write_scenario(run_peerex("show", source).stdout, "stored.toml")
    plant = tomllib.loads(run_peerex("show", stored, "--set", "generator.setpoint_pu=0.99").stdout)
    assert plant["generator"] == {"setpoint_pu": 0.99}
    assert plant["unit"] == {"u?[13579]": {"generator": {"setpoint_pu": 1.01}}}


@pytest.mark.parametrize("assignment", [
    'unit."u0[1-3]".generator.setpoint_pu=0.99', 'unit."*".generator.setpoint_pu=0.99',
    'unit.u02.generator.setpoint_pu=0.99', 'link."u01.c*/?".rate_mbit_s=10', 'link."*".delay_us=2'])
def test_override_has_the_same_effect_on_stored_globs(assignment):
    source = write_scenario("""plant.unit_count = 5
        unit.u01.generator.setpoint_pu = 1.03
        unit."u0[1-3]".generator = {setpoint_pu = 1.01, active_power_pu = 0.5}
        unit."u0[34]".generator.setpoint_pu = 1.02
        link."u01.c*/?" = {rate_mbit_s = 200, delay_us = 1}
        link."u01.c1/a".rate_mbit_s = 300""")
    stored = write_scenario(run_peerex("show", source).stdout, "stored.toml")
    assert run_peerex("show", stored).stdout == run_peerex("show", source).stdout
    results = [run_peerex("show", path, "--set", assignment).stdout for path in (source, stored)]
    assert results[0] == results[1] != run_peerex("show", source).stdout


@pytest.mark.parametrize("glob", ["u0[1-3]", "*"])
def test_glob_of_all_present_units_stays_a_glob(glob):
    source = write_scenario(f'plant.unit_count = 2\nunit."{glob}".generator.setpoint_pu = 1.01')
    stored = write_scenario(run_peerex("show", source).stdout, "stored.toml")
    results = [run_peerex("show", path, "--set", "plant.unit_count=6").stdout for path in (source, stored)]
    assert results[0] == results[1]
    # The glob hides a plant-wide value in both files.
    for path in (source, stored):
        result = run_peerex("show", path, "--set", "generator.setpoint_pu=0.99", expected_status=2)
        assert "has no effect" in result.stderr


@pytest.mark.parametrize("key, stored_value, new_value", [
    ('unit."*".generator.h', 3, 4), ('link."?.hall/up".rate_mbit_s', 500, 1)])
def test_override_that_exact_names_make_ineffective_is_refused(key, stored_value, new_value):
    stored = write_scenario("""plant.unit_count = 2
        unit = {u01.generator.h = 3.0, u02.generator.h = 3.5}
        link = {"a.hall/up".rate_mbit_s = 500.0, "b.hall/up".rate_mbit_s = 500.0}""")
    for arguments in [("show", stored, "--set", f"{key}={new_value}"),
                      ("sweep", stored, "--vary", f"{key}={stored_value},{new_value}", "--output", "sweep")]:
        assert "has no effect" in run_peerex(*arguments, expected_status=2).stderr
    run_peerex("show", stored, "--set", f"{key}={stored_value}")
    run_peerex("show", stored, "--set", f"{key}={new_value}", "--set", "plant.unit_count=3",
               "--set", 'link."a.hall/up".rate_mbit_s=200')


@pytest.mark.parametrize("assignments", [
    ['unit."*".regulator.plugin=my_law.so'], ['link."?.hall/up".delay_us=12.3456'],
    ['unit."u0[12]".generator.h=5', 'unit."*".generator.h=3']])
def test_override_that_gives_the_stored_value_is_accepted(assignments):
    Path("my_law.so").touch()
    unit = f'{{generator.h = 3.0, regulator.plugin = "{Path("my_law.so").absolute()}"}}'
    stored = write_scenario(f"""plant.unit_count = 2
        unit = {{u01 = {unit}, u02 = {unit}}}
        link = {{"a.hall/up".delay_us = 12.346, "b.hall/up".delay_us = 12.346}}""")
    run_peerex("show", stored, *(f"--set={assignment}" for assignment in assignments))


def test_glob_that_all_present_targets_override_applies_to_an_added_unit():
    source = write_scenario("""plant.unit_count = 1
        unit = {"*".generator.setpoint_pu = 1.03, u01.generator.setpoint_pu = 1.02}
        link = {"?.u0?/up".rate_mbit_s = 500, "?.u01/up".rate_mbit_s = 600}""")
    stored = write_scenario(run_peerex("show", source).stdout, "stored.toml")
    results = [run_peerex("show", path, "--set", "plant.unit_count=2").stdout for path in (source, stored)]
    assert results[0] == results[1]


def test_plant_ends_if_its_control_socket_is_replaced():
    with start_plant(*SMALL_PLANT):
        process_ids = read_process_table("plant").values()
        Path("plant/operator/control.socket").unlink()
        Path("plant/operator/control.socket").touch()
        wait_until(lambda: not any(map(is_process_alive, process_ids)))
    run_plant_once()


@pytest.mark.parametrize("is_restored", [False, True])
def test_plant_ends_if_its_directory_is_moved(is_restored):
    with start_plant(*SMALL_PLANT) as plant:
        plant.run_command("setpoint", "u01", 1.001)
        process_ids = read_process_table("plant").values()
        Path("plant").rename("moved")
        if is_restored:
            Path("plant/operator").mkdir(parents=True, exist_ok=True)
        wait_until(lambda: not any(map(is_process_alive, process_ids)))
        shutil.rmtree("plant", ignore_errors=True)
        Path("moved").rename("plant")
    with start_plant() as plant:
        wait_until(lambda: plant.fetch_json("units/u01/setpoint")["value_pu"] == 1.001)


def test_backup_that_is_unpacked_over_the_directory_repeats_no_cycle():
    run_plant_once()
    backup = {path: path.read_bytes() for path in Path("plant/operator").iterdir() if path.is_file()}
    later_cycle = 10**13
    with start_plant("--set", f"timing.first_cycle={later_cycle}") as plant:
        plant.wait_for_time(100)
    for path, content in backup.items():
        path.write_bytes(content)
    run_plant_once()
    assert tomllib.loads(Path("plant/replay.toml").read_text())["timing"]["first_cycle"] > later_cycle


@pytest.mark.parametrize("later_files", ["archive?/records/*", "archive?/index.bin", "u01.s?/spool*.bin",
                                         "../operator/unarchived.bin"])
def test_backup_that_is_unpacked_over_runs_of_release_0_2_0_repeats_no_trigger_cycle(later_files):
    run_plant_once()
    Path("plant").rename("backup")
    later_cycle = 10**13
    with start_plant(*SMALL_PLANT, *SHORT_RECORDS, "--set", f"timing.first_cycle={later_cycle}") as plant:
        # The sensors keep their spools for this archive.
        is_unarchived = "unarchived" in later_files
        plant.inject_fault("pause", "archive?" if is_unarchived else "archive2")
        plant.inject_fault("trigger_record", "u01")
        if is_unarchived:
            wait_until(lambda: "not_archived" in plant.run_command("records").stdout, timeout_s=120)
        else:
            plant.wait_for_records("u01", 6)
        plant.run_command("down")
    for path in Path("plant/nodes").glob(later_files):
        os.renames(path, "backup" / path.relative_to("plant"))
    shutil.rmtree("plant")
    Path("backup").rename("plant")
    # That release writes no marker.
    next(Path("plant/operator").glob("cycle_limit.*")).unlink()
    Path("plant/nodes/archive1/records").mkdir(exist_ok=True)
    Path(f"plant/nodes/archive1/records/notes_{2 * later_cycle}.txt").touch()
    with start_plant(*SMALL_PLANT) as plant:
        plant.wait_for_time(100)
    assert later_cycle < tomllib.loads(Path("plant/replay.toml").read_text())["timing"]["first_cycle"] < 2 * later_cycle


def test_force_removes_the_marker_of_an_earlier_run():
    arguments = ["run", write_scenario("duration_ms = 100\nplant.unit_count = 1"), "--output", "run"]
    run_peerex(*arguments)
    Path("run/earlier_run").touch()
    run_peerex(*arguments, "--force")
    assert not Path("run/earlier_run").exists()


def test_replay_starts_from_an_archive_on_another_file_system():
    with start_plant(*SMALL_PLANT, *SHORT_RECORDS) as plant:
        plant.inject_fault("trigger_record", "u01", "at_ms=100")
        plant.wait_for_records("u01", 6)
        plant.run_command("down")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other_directory:
        Path("plant/nodes/archive1").symlink_to(shutil.move("plant/nodes/archive1", other_directory))
        run_plant_once()
        assert read_report("plant")["digest"] in run_peerex("run", "plant/replay.toml", "--output", "replay").stdout
        assert all(path.is_symlink() for path in Path("plant/initial_state/nodes/archive1/records").iterdir())
        record_path = next(Path("plant/nodes/archive1/records").glob("*.dat"))
        record_path.write_bytes(record_path.read_bytes()[:100])
        result = run_peerex("run", "plant/replay.toml", "--output", "changed", expected_status=2)
        assert "has been rewritten" in result.stderr
    assert "has been deleted" in run_peerex("run", "plant/replay.toml", "--output", "second", expected_status=2).stderr


def test_up_refuses_a_first_cycle_that_leaves_no_range_for_later_runs():
    with start_peerex("up", "--foreground", "--directory", "plant", *SMALL_PLANT,
                      "--set", f"timing.first_cycle={10**15}") as launcher:
        assert "timing.first_cycle" in launcher.stdout.readline()
        assert launcher.wait() == 2


@pytest.mark.parametrize("arguments, lock_path, expected_status", [
    (["export", "plant", "events"], "plant/history/unfinished/buffers", 0), (["check", "plant"], "plant/operator", 3)])
@pytest.mark.parametrize("is_finishing", [False, True])
def test_killed_plant_is_not_called_running_while_its_nodes_exit(arguments, lock_path, expected_status, is_finishing):
    with start_plant(*SMALL_PLANT) as plant:
        plant.wait_for_time(100)
    lock = os.open(lock_path, os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    trace = Path("trace")
    trace.touch()
    with start_peerex("-o", trace, "-e", "trace=flock", PROGRAM, *arguments, program="strace") as process:
        wait_until(lambda: "EAGAIN" in trace.read_text())
        if is_finishing:
            shutil.rmtree("plant/history/unfinished")
        os.close(lock)
        assert ("still running" in wait_for_exit(process, 3 if is_finishing else expected_status)) == is_finishing
