"""The records of a confirmed trigger that are pending at a return to a snapshot must be listed as lost.

Both archives are crashed when the trigger is confirmed. --control ends the run with `down` and `up` instead.
"""

import time

from harness.check import IS_CONTROL, run_check
from harness.plant import Plant


def check_bug(root):
    plant = Plant(root / "plant").start("--set", "plant.unit_count=1")
    plant.run_command("snapshot", "save", "exercise")
    plant.run_command("fault", "crash", "archive*")
    plant.run_command("fault", "trigger_record", "u01")
    time.sleep(1)
    if IS_CONTROL:
        plant.stop()
        plant.start()
    else:
        plant.run_command("snapshot", "restore", "exercise")
        plant.wait_until_ready()
    time.sleep(5)
    states = list(plant.list_records().values())
    plant.stop()
    plant.start()
    time.sleep(1)
    later_count = len(plant.list_records())
    plant.stop()
    return len(states) < 6, (f"{len(states)} of the confirmed trigger's 6 records are listed: {sorted(set(states))}; "
                             f"{later_count} after a further `down` and `up`")


if __name__ == "__main__":
    run_check(check_bug)
