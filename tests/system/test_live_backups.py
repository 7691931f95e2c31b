"""A backup of a running plant needs no space on the plant's disk, and never makes the plant wait."""

import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from distributed_plant import SHARES_WITHOUT_RACKS, damage_file, prepare_hosts
from program import PROGRAM, run_peerex, wait_until
from running_plant import SHORT_RECORDS, TIMEOUT_S, extract_group, start_plant
from stored_state import TINY_PLANT, add_records, list_records, start_all_hosts
from test_backups import read_record_files
from test_host_disk import mount_privately, start_plant_on

# A trigger's records have 5 MB, which no socket's buffer holds.
LARGE_RECORDS = ["--set", "plant.unit_count=1", "--jobs", 1, "--speed", 5]


@contextmanager
def stall_backup(directory):
    """Yields a `backup` command that is stopped in its first write, as on a hung disk."""
    command = ["strace", "--output", "trace", "--trace", "pwrite64", "--inject", "pwrite64:signal=SIGSTOP:when=1",
               PROGRAM, "backup", "plant.tar.zst", "--directory", directory]
    with subprocess.Popen(command, start_new_session=True, stderr=subprocess.PIPE, text=True) as process:
        try:
            wait_until(lambda: process.poll() is not None or Path("trace").exists()
                       and "stopped by SIGSTOP" in Path("trace").read_text(), TIMEOUT_S)
            assert process.poll() is None
            yield process
        finally:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)


def resume_backup(process):
    os.killpg(process.pid, signal.SIGCONT)
    return process.communicate(timeout=TIMEOUT_S)[1]


def test_backup_needs_no_space_and_a_snapshot_does_not_take_the_last():
    with mount_privately("mount -t tmpfs -o size=200m tmpfs mount") as mount:
        with start_plant_on(mount, *LARGE_RECORDS[:-2]) as plant:
            for _ in range(2):
                add_records(plant.directory)
            with open(mount / "filler", "wb") as filler:
                os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(mount).free - (8 << 20))
            plant.run_command("backup", "plant.tar.zst")
            assert "full disk" in plant.run_command("snapshot", "save", "x", expected_status=3).stderr
            assert not list(plant.directory.glob("checkpoints/contents/*"))
            run_peerex("restore", "plant.tar.zst", "--directory", "copy")
            assert read_record_files("copy") == read_record_files(plant.directory)


def test_backup_has_the_records_that_are_deleted_while_it_is_written():
    with start_plant(*LARGE_RECORDS, "--set", "recorder.retention_count=1") as plant:
        add_records("plant")
        expected_files = read_record_files("plant")
        with stall_backup("plant") as process:
            plant.inject_fault("trigger_record", "u01")
            wait_until(lambda: not {path.name for path in Path("plant").glob("nodes/*/records/*")} & {*expected_files},
                       TIMEOUT_S)
            assert not resume_backup(process)
    run_peerex("restore", "plant.tar.zst", "--directory", "copy")
    assert read_record_files("copy") == expected_files


def test_executor_exits_at_sigterm_while_its_backup_hangs():
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        hosts.plant_arguments = LARGE_RECORDS[:-2]
        start_all_hosts(hosts)
        add_records("a")
        with stall_backup("a") as process:
            hosts.processes["a"].terminate()
            hosts.processes["a"].wait(TIMEOUT_S)
            assert "repeat the command" in resume_backup(process)
        assert not Path("plant.tar.zst").exists()


def test_no_state_is_saved_once_down_has_taken_effect():
    """A host that continued from such a checkpoint would not stop. A run ends two callbacks after its stop."""
    def repeat_backups(index):
        command = [PROGRAM, "backup", f"{index}.tar.zst", "--directory", "plant"]
        while (result := subprocess.run(command, capture_output=True, text=True)).returncode == 0:
            Path(f"{index}.tar.zst").unlink()
            if "stopped plant" in result.stdout:
                break
            times_ms.append(float(extract_group(r"time (\d+) ms", result.stdout)))

    times_ms = []
    with ThreadPoolExecutor(4) as executor, start_plant(*TINY_PLANT, "--speed", 0.01):
        results = executor.map(repeat_backups, range(4))
        wait_until(lambda: len(times_ms) > 8, TIMEOUT_S)
        subprocess.run([PROGRAM, "down", "--directory", "plant"], capture_output=True, timeout=TIMEOUT_S)
    duration_ms = float(extract_group(r"duration_ms = (\S+)", Path("plant/replay.toml").read_text()))
    assert not any(results) and max(times_ms) < duration_ms - 2


@pytest.mark.parametrize("is_deleted", [False, True])
def test_damaged_copy_of_a_record_spoils_no_later_snapshot_or_backup(is_deleted):
    with start_plant(*LARGE_RECORDS) as plant:
        add_records("plant")
        plant.run_command("snapshot", "save", "first")
        for path in Path("plant/checkpoints/contents").iterdir():
            path.unlink() if is_deleted else damage_file(path)
        plant.run_command("snapshot", "save", "second")
        plant.run_command("backup", "plant.tar.zst")
        plant.run_command("snapshot", "restore", "second")
        assert {record["state"] for record in list_records("plant")} == {"complete"}


def test_short_records_are_no_part_of_the_state_of_a_checkpoint():
    """That is limited to 4 GiB, and is in memory several times."""
    with start_plant("--set", "plant.unit_count=1", "--jobs", 1, *SHORT_RECORDS) as plant:
        add_records("plant")
        plant.run_command("snapshot", "save", "first")
    contents = {path.read_bytes() for path in Path("plant/checkpoints").glob("contents/*")}
    records = {content for name, content in read_record_files("plant").items() if name.endswith(".dat")}
    assert max(map(len, records)) < 64 << 10 and records <= contents


def test_backup_has_the_request_ids_that_a_gateway_has_stored_in_a_stall():
    request = {"value_pu": 1.005, "request_id": "shift"}
    with start_plant(*TINY_PLANT) as plant:
        os.kill(plant.process_id, signal.SIGSTOP)
        assert plant.send_request("units/u01/setpoint", request)[0] == 504
    run_peerex("backup", "plant.tar.zst", "--directory", "plant")
    run_peerex("restore", "plant.tar.zst", "--directory", "copy")
    with start_plant("--jobs", 1, directory="copy") as plant:
        plant.run_command("setpoint", "u01", 0.995)
        plant.send_request("units/u01/setpoint", request, gateway_index=1)
        assert plant.fetch_json("units/u01/setpoint")["value_pu"] == 0.995
