"""A user that is removed after a restore on three hosts, before their first `up`, must stay removed.

`user remove` runs on host b. --control runs it on host a, which becomes the first executor.
"""

from harness.check import IS_CONTROL, run_check
from harness.plant import Plant, start_hosts, write_placement


def check_bug(root):
    old_plant = Plant(root / "old").start("--set", "plant.unit_count=1")
    token = old_plant.run_command("user", "add", "ann", "--role", "operator").stdout.split()[-1]
    old_plant.run_command("backup", root / "plant.tar.zst")
    old_plant.stop()
    hosts = write_placement(root)
    for host in hosts:
        host.run_command("restore", root / "plant.tar.zst")
    removal = hosts[0 if IS_CONTROL else 1].run_command("user", "remove", "ann", expected=None)
    if removal.returncode != 0:
        return False, f"`user remove` is refused: {removal.stderr.strip()}"
    start_hosts(root, hosts)
    statuses = [host.send_request("units/u01/setpoint", {"value_pu": 1.01}, token=token)[0] for host in hosts]
    entry_count = len(hosts[1].get_json("audit?action=user_remove")["entries"])
    hosts[0].stop()
    return 200 in statuses, (f"after '{removal.stdout.strip()}', setpoints with that token get HTTP {statuses}; "
                             f"the audit log has {entry_count} user_remove entries")


if __name__ == "__main__":
    run_check(check_bug)
