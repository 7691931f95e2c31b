"""A return to a snapshot with another build of the plug-in must be refused, or give a run that its replay repeats.

The second build only has a further state variable. --control builds the same source again.
"""

import json
import subprocess
import time

from harness.check import IS_CONTROL, SOURCE_DIRECTORY, run_check
from harness.commands import run_program
from harness.plant import Plant


def build_plugin(root, text):
    (root / "law.c").write_text(text)
    subprocess.run(
        ["cc", "-O2", "-shared", "-fPIC", f"-I{SOURCE_DIRECTORY}/include", root / "law.c", "-o", root / "law.so"],
        check=True,
    )


def read_result(directory):
    report = json.loads((directory / "report.json").read_text())
    return report["digest"], report["verdict"]


def check_bug(root):
    original = (SOURCE_DIRECTORY / "examples/pid_regulator.c").read_text()
    changed = (
        original if IS_CONTROL else original.replace("enum { kIntegratorIndex,", "enum { kSpare, kIntegratorIndex,")
    )
    (root / "scenario.toml").write_text(f'plant.unit_count = 1\nregulator.plugin = "{root}/law.so"\n')
    plant = Plant(root / "plant")
    build_plugin(root, original)
    plant.start(root / "scenario.toml", "--allow-plugins")
    plant.run_command("snapshot", "save", "before")
    plant.stop()

    build_plugin(root, changed)
    plant.start(root / "scenario.toml", "--allow-plugins")
    has_returned = plant.run_command("snapshot", "restore", "before", expected=None).returncode == 0
    time.sleep(3)
    plant.stop()
    if not has_returned:
        return False, "the return was refused"
    # replay.toml accepts only the build whose checksum it names.
    for text in (changed, original):
        build_plugin(root, text)
        if (
            run_program(
                "run", plant.directory / "replay.toml", "--allow-plugins", "--output", root / "replay", "--force",
                "--jobs", 1, expected=None,
            ).returncode
            != 2
        ):
            break
    expected, actual = read_result(plant.directory), read_result(root / "replay")
    return actual != expected, f"the run after the return has {expected}; its replay has {actual}"


if __name__ == "__main__":
    run_check(check_bug)
