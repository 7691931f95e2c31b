"""Backs up the copy of a stopped plant whose archives were volumes without records. --control has no volumes."""

from harness.check import IS_CONTROL, run_check, run_shell
from harness.plant import Plant


def check_bug(root):
    plant = Plant(root / "plant").start("--set", "plant.unit_count=1")
    plant.stop()
    if not IS_CONTROL:
        for name in ("archive1", "archive2"):
            run_shell(f"mkdir -p plant/nodes/{name} && mount -t tmpfs tmpfs plant/nodes/{name}")
    plant.start().set_setpoint("u01", 1.01)
    plant.stop()
    plant.run_command("backup", "plant.tar.zst")
    run_shell("cp -a plant copy")
    result = Plant(root / "copy").run_command("backup", "copy.tar.zst", expected=None)
    return result.returncode != 0, result.stdout + result.stderr


if __name__ == "__main__":
    run_check(check_bug)
