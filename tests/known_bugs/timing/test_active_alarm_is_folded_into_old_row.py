"""The newest row of the folded alarm log must be the newest alarm. With --control that alarm has no earlier row."""

from harness.check import IS_CONTROL, run_check
from running_plant import SMALL_PLANT, start_plant


def check_bug(_):
    with start_plant(*SMALL_PLANT, "--speed", 5) as plant:
        for _ in range(1 if IS_CONTROL else 5):
            plant.wait_for_time(plant.inject_fault("pause", "u01.c1", "duration_ms=100") + 500)
        plant.wait_for_time(plant.inject_fault("crash", "u02.b1") + 1500)
        subject = "u01.c2" if IS_CONTROL else "u01.c1"
        plant.wait_for_time(plant.inject_fault("pause", subject) + 500)
        rows = [(row["subject"], row["active"]) for row in plant.fetch_json("alarms?log=folded")["log"]]
        return rows[0] != (subject, True), f"the newest rows are {rows[:3]}"


if __name__ == "__main__":
    run_check(check_bug)
