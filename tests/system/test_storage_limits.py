"""A running plant on a file system without blocks or inodes, and with many records or segments."""

import itertools
import re
import resource
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
from background import read_process_table
from program import PROGRAM, wait_until, write_scenario
from running_plant import RunningPlant, start_plant
from stored_state import TINY_PLANT, add_records, list_records
from test_host_disk import mount_privately, start_plant_on
from test_snapshots import advance_time


def test_plant_continues_on_a_full_btrfs_disk():
    Path("mount").mkdir()
    command = "truncate -s 128m image && mkfs.btrfs -q image && mount -o loop image mount && echo mounted && exec cat"
    with subprocess.Popen(["unshare", "--mount", "sh", "-c", command], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          text=True) as holder:
        if "mounted\n" not in holder.stdout:
            pytest.skip("cannot mount a Btrfs image")
        mount = Path(f"/proc/{holder.pid}/cwd/mount")
        with start_plant_on(mount, *TINY_PLANT) as plant:
            plant.wait_for_time(200)
            for _ in range(8):
                subprocess.run(["dd", "if=/dev/urandom", f"of={mount}/filler", "bs=4k", "oflag=append", "conv=notrunc"],
                               capture_output=True)
                subprocess.run(["sync", "--file-system", mount])
                advance_time(plant, 100)
            output = subprocess.run([PROGRAM, "down", "--directory", plant.directory], capture_output=True, text=True)
            assert re.search(r"Verdict: (pass|outside)", output.stdout), output


def test_up_starts_without_free_inodes():
    with mount_privately("mount -t tmpfs -o size=64m,nr_inodes=600 tmpfs mount") as mount:
        filler_paths = (mount / f"filler{index}" for index in itertools.count())
        for value_pu in (1.001, 1.002, 1.003):
            with start_plant_on(mount, *TINY_PLANT) as plant:
                plant.run_command("setpoint", "u01", value_pu)
            with suppress(OSError):
                for path in filler_paths:
                    path.touch()


def test_requests_for_records_read_the_indices_only_after_a_change():
    def count_read_bytes():
        return int(re.search(r"rchar: (\d+)", Path(f"/proc/{gateway_id}/io").read_text())[1])

    def is_index_reused():
        start_count = count_read_bytes()
        plant.fetch_json("records?limit=1")
        return count_read_bytes() - start_count < Path("plant/nodes/archive1/index.bin").stat().st_size

    scenario = write_scenario("""
        duration_ms = 2000
        event = [{at_ms = 100, type = "trigger_record", target = "u01", repeat_count = 20, repeat_interval_ms = 50}]
        """)
    with start_plant(scenario, *TINY_PLANT, "--speed", 10) as plant:
        plant.wait_for_records("u01", 120)
        gateway_id = read_process_table(plant.directory)["gateway1"]
        wait_until(is_index_reused, 30)
        add_records("plant")
        assert len(list_records("plant")) == 126


def test_verdict_covers_more_segments_than_the_soft_limit_of_open_files():
    def lower_limit():
        resource.setrlimit(resource.RLIMIT_NOFILE, (48, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))

    arguments = [*TINY_PLANT, "--speed", 4, "--history-mib", 2, "--directory", "plant"]
    output = subprocess.check_output([PROGRAM, "up", *map(str, arguments)], text=True, preexec_fn=lower_limit)
    plant = RunningPlant(Path("plant").resolve(), output)
    try:
        # Each checkpoint ends a segment.
        for index in range(50):
            plant.run_command("snapshot", "save", f"s{index}")
        # The first check is due once the history has reached its limit.
        plant.wait_for_time(20_000)
        assert "Verdict: pass" in plant.run_command("down").stdout
        assert "Too many open files" not in Path("plant/operator/log").read_text()
    finally:
        plant.kill_processes()
