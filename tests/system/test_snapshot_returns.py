"""A return to a snapshot happens wholly or not at all, and deletes nothing, on any file system."""

import csv
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest
from distributed_plant import has_live_process
from file_faults import run_with_file_faults
from program import PROGRAM, run_peerex, wait_until, write_scenario
from running_plant import TIMEOUT_S, start_plant
from stored_state import TINY_PLANT, add_records, check_content, list_records, read_content, unpack_fixture
from test_host_disk import fill_disk, mount_privately, start_plant_on
from test_running_cascade import TWO_STATIONS, start_cascade

SHARD_COUNT = 8
FAST_PLANT = [*TINY_PLANT, "--speed", 5]


@pytest.fixture
def other_volume():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as path:
        assert os.stat(path).st_dev != os.stat(".").st_dev
        yield Path(path)


def link_archives(volume):
    Path("plant/nodes").mkdir(parents=True, exist_ok=True)
    for name in ("archive1", "archive2"):
        path = Path("plant/nodes", name)
        shutil.move(path, volume / name) if path.exists() else (volume / name).mkdir()
        path.symlink_to(volume / name)


def read_plant(plant):
    return read_content(f"http://127.0.0.1:{plant.http_port}", plant.token)


def stop_plant(plant):
    """The verdict of a short run depends on when it ends."""
    return subprocess.run([PROGRAM, "down", "--directory", plant.directory], capture_output=True, text=True).stdout


def test_return_keeps_the_records_of_archives_on_another_file_system(other_volume):
    unpack_fixture("plant_of_release_0_4_0")
    link_archives(other_volume)
    with start_plant(*FAST_PLANT) as plant:
        plant.run_command("snapshot", "save", "before")
        add_records("plant")
        checksums = sorted(read_plant(plant)["records"].values())
        for _ in range(2):
            plant.run_command("snapshot", "restore", "before")
        assert len(list(Path("plant/operator/ended/1/nodes").glob("*/records/*.dat"))) == 2 * len(checksums) == 24
        assert all(path.exists() for path in Path("plant/operator/ended/1/nodes").rglob("*"))
        assert sorted(read_plant(plant)["records"].values()) == checksums
    assert Path("plant/nodes/archive1").is_symlink()
    assert all(path.stat().st_nlink == 2 for path in Path("plant/operator/ended/2/nodes").glob("*/records/*"))


def test_start_replaces_the_links_that_release_0_4_0_gave_an_ended_run(other_volume):
    token, expected = unpack_fixture("backup_of_release_0_4_0")
    run_peerex("restore", "plant.tar.zst", "--directory", "plant")
    link_archives(other_volume)
    paths = list(Path("plant/operator/ended/2/nodes").glob("*/records/*"))
    for path in paths:
        path.unlink()
        path.symlink_to(other_volume.joinpath(*path.parts[-3:]))
    # That release has deleted this target.
    (paths[0].parent / "u01_s1_1.dat").symlink_to(other_volume / "archive1/records/u01_s1_1.dat")
    with start_plant("--jobs", 1) as plant:
        check_content(read_content(f"http://127.0.0.1:{plant.http_port}", token), expected)
        plant.run_command("backup", "copy.tar.zst")
    assert all(path.is_file() and not path.is_symlink() for path in paths)


def test_return_lists_the_records_of_a_confirmed_trigger_as_lost():
    with start_plant(*TINY_PLANT) as plant:
        plant.run_command("snapshot", "save", "before")
        plant.inject_fault("crash", "archive*")
        plant.inject_fault("trigger_record", "u01")
        plant.run_command("snapshot", "restore", "before")
        assert [(record["name"][-5:], record["state"]) for record in list_records("plant")] == [("_run1", "lost")] * 6


def test_snapshot_of_another_plant_is_refused():
    with start_plant(*TINY_PLANT, directory="author") as author, start_plant(*TINY_PLANT) as plant:
        author.run_command("snapshot", "save", "lesson")
        shutil.copytree("author/operator/snapshots", "plant/operator/snapshots")
        assert "another plant has saved" in plant.run_command("snapshot", "restore", "lesson", expected_status=2).stderr
        assert "run" not in plant.fetch_json("status")


def test_earlier_runs_keep_their_records_and_no_run_replaces_an_ended_one():
    with start_plant(*FAST_PLANT) as plant:
        plant.run_command("snapshot", "save", "before")
        add_records("plant")
        stop_plant(plant)
    expected_records = run_peerex("export", "plant", "records").stdout
    with start_plant(*FAST_PLANT) as plant:
        plant.run_command("snapshot", "restore", "before")
    assert run_peerex("export", "plant/operator/previous", "records").stdout == expected_records

    def read_error(path):
        return run_peerex("run", write_scenario("duration_ms = 1"), *TINY_PLANT, "--output", path, "--force",
                          expected_status=2).stderr

    shutil.copytree("plant/operator/ended/1", "moved")
    assert "would erase" in read_error("moved")
    # Release 0.4.0 wrote no marker.
    Path("plant/operator/ended/1/operator/ended_run").unlink()
    Path("link").symlink_to("plant/operator/ended/1")
    for path in ("plant/operator/ended/1", "link", "plant/operator/snapshots/before", "plant/operator/previous"):
        assert "would erase" in read_error(path)


def test_return_on_a_full_disk_is_refused():
    with (mount_privately("mount -t tmpfs -o size=64m tmpfs mount") as mount,
          start_plant_on(mount, *TINY_PLANT) as plant):
        plant.run_command("snapshot", "save", "before")
        plant.run_command("setpoint", "u01", 1.004)
        fill_disk(mount)
        assert "MiB free" in plant.run_command("snapshot", "restore", "before", expected_status=2).stderr
        assert plant.fetch_json("units/u01/setpoint")["value_pu"] == 1.004
        assert "Verdict: " in stop_plant(plant)


def test_plant_continues_with_its_data_if_a_return_fails_after_the_run_has_ended():
    with start_plant(*TINY_PLANT) as plant:
        plant.run_command("snapshot", "save", "before")
        plant.run_command("setpoint", "u01", 1.004)
        # No file can replace the one that lists the change.
        Path("plant/.change-1.planned.tmp/file").mkdir(parents=True)
        assert "has started a new run" in plant.run_command("snapshot", "restore", "before", expected_status=3).stderr
        content = read_plant(plant)
        assert content["setpoint"][0] == 1.004 and content["audit"][-1][2::3] == ["snapshot_restore", "refused"]
        assert "Verdict since" in stop_plant(plant)


def export_times_us(directory):
    return [float(row["time_us"]) for row in csv.DictReader(run_peerex("export", directory, "machines").stdout.split())]


def test_export_after_a_return_and_a_kill_has_the_rows_before_the_snapshot():
    with start_plant(*FAST_PLANT) as plant:
        plant.run_command("setpoint", "u01", 1.004, "--request-id", "early")
        plant.run_command("snapshot", "save", "before")
        plant.run_command("snapshot", "restore", "before")
    assert export_times_us("plant")[0] == export_times_us("plant/operator/ended/1")[0]
    assert "early," in run_peerex("export", "plant", "setpoints").stdout


def test_export_after_a_kill_skips_the_segments_that_only_a_checkpoint_has_kept():
    def has_gap():
        numbers = {int(path.stem[5:]) for path in Path("plant/history").glob("*.segment")}
        return len(numbers) + 2 <= max(numbers)

    with start_plant(*TINY_PLANT, "--speed", 1000, "--history-mib", 1) as plant:
        plant.run_command("snapshot", "save", "first")
        wait_until(has_gap, TIMEOUT_S)
        plant.run_command("snapshot", "save", "second")
        shutil.copytree("plant/operator/snapshots/first/history", "first")
        plant.run_command("snapshot", "restore", "second")
    expected_times = export_times_us("plant")
    assert expected_times[0] > 0
    shutil.copytree("first", "plant/history", dirs_exist_ok=True)
    assert export_times_us("plant") == expected_times


def test_cascade_with_a_station_on_another_file_system_starts_again(other_volume):
    Path("plant/stations").mkdir(parents=True)
    Path("plant/stations/s2").symlink_to(other_volume)
    for index in range(3):
        with start_cascade(*TWO_STATIONS) as (cascade, _, second):
            if index == 0:
                second.run_command("setpoint", "u01", 1.001)
            assert second.read_setpoint() == 1.001
            stop_plant(cascade)
    assert ",1.001," in run_peerex("export", "plant/operator/previous.2/stations/s2", "setpoints").stdout


def prepare_plant():
    """Returns the content of a plant that has a later setpoint and later records than its snapshot."""
    unpack_fixture("plant_of_release_0_4_0")
    with start_plant(*FAST_PLANT) as plant:
        plant.run_command("snapshot", "save", "before")
        old_content = read_plant(plant)
        plant.run_command("setpoint", "u01", 1.002)
        add_records("plant")
        content = read_plant(plant)
        stop_plant(plant)
    returned_records = {name + ("" if name in old_content["records"] else "_run1"): checksum
                        for name, checksum in content["records"].items()}
    return content, {**content, "setpoint": old_content["setpoint"], "records": returned_records}


def return_with_fault(source, old_content, new_content, fault):
    subprocess.run(["cp", "-a", source, "plant"], check=True)
    # The calls of the start do not count.
    environment = {**os.environ, **fault.make_environment("plant"), "FILE_FAULT_GATE": os.path.abspath("gate")}
    with open("up.txt", "w") as log, subprocess.Popen(
            [PROGRAM, "up", "--jobs", "1", "--directory", "plant", "--foreground"], stdout=log, stderr=log,
            start_new_session=True, env=environment) as process:
        try:
            wait_until(lambda: "Modbus TCP" in Path("up.txt").read_text(), TIMEOUT_S)
            Path("gate").touch()
            result = subprocess.run([PROGRAM, "snapshot", "restore", "before", "--directory", "plant"],
                                    timeout=TIMEOUT_S)
        finally:
            os.killpg(process.pid, signal.SIGKILL)
    wait_until(lambda: not has_live_process(process.pid), TIMEOUT_S)
    assert result.returncode == 0 or fault.has_occurred()
    with start_plant("--jobs", 1) as plant:
        content = read_plant(plant)
    has_returned = Path("plant/operator/ended/1").exists()
    assert has_returned or result.returncode != 0
    check_content(content, new_content if has_returned else old_content)
    is_logged = ["snapshot_restore", "applied"] in [entry[2::3] for entry in content["audit"]]
    assert is_logged == has_returned
    assert not list(Path("plant").glob(".change-*")) and not list(Path("plant").rglob(".staged-*"))


@pytest.mark.parametrize("shard", range(SHARD_COUNT))
def test_file_fault_during_a_return_leaves_the_old_or_the_new_state(shard):
    contents = prepare_plant()
    source = os.path.abspath("plant")
    run_with_file_faults(lambda fault: return_with_fault(source, *contents, fault), shard, SHARD_COUNT, 10)
