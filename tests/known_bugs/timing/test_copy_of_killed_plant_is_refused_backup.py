"""Copies a killed plant, one of whose nodes has an empty volume. With --control the plant ends with `down`."""

from harness.check import IS_CONTROL, HarnessError, mount_tmpfs, run_check, run_shell
from harness.plant import Plant


def check_bug(root):
    plant, copy = Plant(root / "plant"), Plant(root / "copy")
    plant.start("--set", "plant.unit_count=1").stop()
    with mount_tmpfs(plant.directory / "nodes/u01.s1", 64):
        plant.start("--set", "plant.unit_count=1")
        if IS_CONTROL:
            plant.stop()
        plant.kill()
        run_shell("cp -a plant copy")
    result = copy.run_command("backup", "copy.tar.zst", expected=None)
    if result.returncode != 0 and "u01.s1" not in result.stderr:
        raise HarnessError(f"the backup has failed for another reason: {result.stderr}")
    return result.returncode != 0, f"backup exited with {result.returncode}: {result.stderr.strip()}"


if __name__ == "__main__":
    run_check(check_bug)
