"""A cascade whose station has its own volume must start again after `down`.

stations/s2 is a mount point. --control makes it a plain directory.
"""

import contextlib

from harness.check import IS_CONTROL, mount_tmpfs, run_check
from harness.plant import Plant


def check_bug(root):
    cascade = Plant(root / "cascade")
    station_path = cascade.directory / "stations/s2"
    station_path.mkdir(parents=True)
    with contextlib.nullcontext() if IS_CONTROL else mount_tmpfs(station_path, 200):
        cascade.start("--set", "plant.unit_count=1", "--set", "plant.station_count=2")
        cascade.stop()
        errors = []
        for _ in range(2):
            try:
                cascade.start().stop()
            except RuntimeError:
                errors.append(cascade.read_output().splitlines()[-1].replace(str(root), ""))
    return errors, f"{len(errors)} of 2 later starts fail: {errors[:1]}"


if __name__ == "__main__":
    run_check(check_bug)
