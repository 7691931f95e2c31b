"""The steps of docs/backups.md must start a placement: restore on one host, and give the others its scenario.toml.

The plant last ran a scenario with [operators] traffic. With --control it had none.
"""

import shutil

from harness.check import IS_CONTROL, HarnessError, run_check
from harness.plant import Plant, write_placement


def check_bug(root):
    (root / "first.toml").write_text(f"plant.unit_count = 1\noperators.rate_per_s = {0 if IS_CONTROL else 1}\n")
    plant = Plant(root / "plant").start(root / "first.toml")
    plant.stop()
    plant.run_command("backup", root / "plant.tar.zst")
    hosts = write_placement(root)
    hosts[0].run_command("restore", root / "plant.tar.zst")
    shutil.copy(hosts[0].directory / "operator/scenario.toml", root / "scenario.toml")
    for host in hosts:
        scenario = [] if host is hosts[0] else [root / "scenario.toml"]
        host.launch(*scenario, "--placement", root / "placement.toml", "--name", host.directory.name)
    try:
        hosts[0].wait_until_ready(10)
    except HarnessError:
        return True, hosts[0].read_output().splitlines()[-1]
    return False, "the plant runs"


if __name__ == "__main__":
    run_check(check_bug)
