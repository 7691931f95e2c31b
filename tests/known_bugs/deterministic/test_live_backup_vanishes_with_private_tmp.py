"""After `backup FILE` has exited with 0, FILE must exist for the caller.

The plant has a private mount over FILE's directory, as systemd's PrivateTmp=yes gives it. --control omits that mount.
"""

from harness.check import IS_CONTROL, run_check
from harness.plant import Plant


def check_bug(root):
    shared_directory = root / "tmp"
    shared_directory.mkdir()
    prefix = ["unshare", "--mount", "sh", "-c", f'mount -t tmpfs tmpfs {shared_directory} && exec "$@"', "sh"]
    plant = Plant(root / "plant").start("--set", "plant.unit_count=1", prefix=() if IS_CONTROL else prefix)
    path = shared_directory / "plant.tar.zst"
    result = plant.run_command("backup", path, expected=None)
    plant.stop()
    return result.returncode == 0 and not path.exists(), (
        f"backup exits with {result.returncode}: {(result.stdout + result.stderr).strip()}; "
        f"the file exists: {path.exists()}")


if __name__ == "__main__":
    run_check(check_bug)
