"""After the operator has deleted an ended run on all stopped hosts, `backup` works and two of three hosts start.

With --control nothing is deleted.
"""

import shutil

from harness.check import IS_CONTROL, run_check
from harness.commands import run_program
from harness.hosts import Cluster
from harness.plant import Plant

NAMES = "abc"
ARGUMENTS = ["--set", "plant.unit_count=1", "--set", "recorder.pre_trigger_ms=10", "--set",
             "recorder.post_trigger_ms=20", "--speed", "0.5"]


def check_bug(directory):
    plant = Plant(directory / "plant").start(*ARGUMENTS)
    plant.run_command("snapshot", "save", "lesson")
    plant.create_records()
    plant.run_command("snapshot", "restore", "lesson")
    plant.wait_until_ready()
    plant.stop()
    plant.run_command("backup", directory / "plant.backup")

    cluster = Cluster({"a": "stations = [1]", "b": "", "c": ""}, [*ARGUMENTS, "--jobs", "1"],
                      "failure_timeout_ms = 500")
    for name in NAMES:
        run_program("restore", directory / "plant.backup", "--directory", cluster.directory / name)
    cluster.start_plant(NAMES)
    cluster.run_command("a", "down")
    for name in NAMES:
        cluster.wait_for_exit(name, 60)
        if not IS_CONTROL:
            shutil.rmtree(cluster.directory / name / "operator/ended/1")
    results = [cluster.run_command(name, "backup", f"{name}.backup") for name in NAMES]
    for name in "ab":
        cluster.start_host(name)
    has_started = bool(cluster.wait_for_status("a", 30))
    has_backup = any(exit_status == 0 for exit_status, _ in results)
    return not (has_backup and has_started), f"backups: {results}; a and b have started: {has_started}"


if __name__ == "__main__":
    run_check(check_bug)
