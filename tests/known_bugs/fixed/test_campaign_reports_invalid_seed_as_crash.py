"""A campaign reports `crash`, with a scenario that `run` refuses, if a seed after the 32nd has no operating point.

--control lowers generator.active_power_pu, so that every seed has one.
"""

from harness.check import IS_CONTROL, run_check
from harness.commands import run_command

PLANT = f"""
plant.unit_count = 1
governor.enabled = true
generator.active_power_pu = {0.9 if IS_CONTROL else 0.908}
"""


def check_bug(directory):
    _, _, report = run_command(directory, "plant", PLANT, "campaign", "campaign.json", "--first-run", 150, "--runs", 34)
    messages = [failure["message"] for failure in report["failures"] if failure["cause"] == "crash"]
    return messages, f"verdict {report['verdict']}; crashes: {messages}"


if __name__ == "__main__":
    run_check(check_bug)
