"""Restores a backup from before `user remove`. --control removes the user before the backup."""

from harness.check import IS_CONTROL, run_check
from harness.plant import Plant


def check_bug(root):
    plant, copy = Plant(root / "plant").start("--set", "plant.unit_count=1"), Plant(root / "copy")
    token = plant.run_command("user", "add", "ann", "--role", "operator").stdout.split()[-1]
    commands = [("backup", "plant.tar.zst"), ("user", "remove", "ann")]
    for command in reversed(commands) if IS_CONTROL else commands:
        plant.run_command(*command)
    plant.stop()
    copy.run_command("restore", "plant.tar.zst")
    status, _ = copy.start().send_request("session", token=token)
    return status == 200, f"the removed user's token gets {status}"


if __name__ == "__main__":
    run_check(check_bug)
