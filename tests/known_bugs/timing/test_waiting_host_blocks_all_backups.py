"""Backs up a plant after `down` while one host waits for a majority. --control leaves that host stopped."""

import time

from harness.check import IS_CONTROL, run_check
from harness.plant import start_hosts, write_placement

OPTIONS = ("--set", "plant.unit_count=1")


def check_bug(root):
    hosts = write_placement(root)
    start_hosts(root, hosts, *OPTIONS)
    hosts[0].set_setpoint("u01", 1.01)
    hosts[0].stop()
    for host in hosts:
        host.process.wait(60)
    if not IS_CONTROL:
        hosts[2].launch(*OPTIONS, "--placement", root / "placement.toml", "--name", "c")
        time.sleep(3)
    results = [host.run_command("backup", f"{host.directory.name}.tar.zst", expected=None) for host in hosts]
    return all(result.returncode != 0 for result in results), "".join(
        f"exit status {result.returncode}: {result.stdout}{result.stderr}" for result in results)


if __name__ == "__main__":
    run_check(check_bug)
