"""Setpoints that are acknowledged after a return to a snapshot must survive `down` and `up`.

The snapshot is copied from another plant with the same settings. --control saves it in the plant itself.
"""

import shutil
import time

from harness.check import IS_CONTROL, run_check, wait_for_value
from harness.plant import Plant

SETPOINTS_PU = {"u01": 1.02, "u02": 0.99}


def check_bug(root):
    author = Plant(root / "author").start("--set", "plant.unit_count=2")
    author.run_command("snapshot", "save", "exercise")
    author.stop()
    plant = Plant(root / "plant").start("--set", "plant.unit_count=2")
    if IS_CONTROL:
        plant.run_command("snapshot", "save", "exercise")
    else:
        shutil.copytree(author.directory / "operator/snapshots", plant.directory / "operator/snapshots")
    plant.run_command("snapshot", "restore", "exercise", expected=None)
    plant.wait_until_ready()
    for unit, value_pu in SETPOINTS_PU.items():
        plant.set_setpoint(unit, value_pu)
    plant.stop()
    plant.launch()
    wait_for_value(lambda: plant.get_json("status"), "the second run answers")
    time.sleep(2)
    replies = {unit: plant.send_request(f"units/{unit}/setpoint") for unit in SETPOINTS_PU}
    lost_count = sum(status != 200 or abs(plant.read_setpoint(unit) - SETPOINTS_PU[unit]) > 1e-6
                     for unit, (status, _) in replies.items())
    modes = [unit["regulation"]["mode"] for unit in plant.get_json("status")["units"]]
    plant.stop()
    foreign_count = plant.read_output().count("belongs to another plant")
    return lost_count, (f"{lost_count} of {len(SETPOINTS_PU)} acknowledged setpoints are lost after `down` and `up`; "
                        f"modes in force: {modes}; {foreign_count} stores 'belong to another plant'")


if __name__ == "__main__":
    run_check(check_bug)
