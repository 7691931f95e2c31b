"""Returns to a snapshot with a program that differs only in its build id. --control uses the same program."""

import re
import shutil
import subprocess
from pathlib import Path

from harness.check import IS_CONTROL, PROGRAM, run_check
from harness.plant import Plant


def check_bug(root):
    plant = Plant(root / "plant").start("--set", "plant.unit_count=1")
    plant.run_command("snapshot", "save", "exercise")
    plant.stop()
    plant.program = shutil.copy(PROGRAM, str(root / "peerex"))
    if not IS_CONTROL:
        notes = subprocess.check_output(["readelf", "--notes", PROGRAM], text=True)
        build_id = bytes.fromhex(re.search(r"Build ID: (\w+)", notes)[1])
        Path(plant.program).write_bytes(Path(PROGRAM).read_bytes().replace(build_id, build_id[::-1]))
    result = plant.start().run_command("snapshot", "restore", "exercise", expected=None)
    return result.returncode != 0, f"snapshot restore exits with {result.returncode}: {result.stderr}"


if __name__ == "__main__":
    run_check(check_bug)
