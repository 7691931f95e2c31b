"""Cuts a stopped plant's audit file before the line of an acknowledged setpoint. --control leaves the file whole."""

import os

from harness.check import IS_CONTROL, run_check, wait_for_value
from harness.plant import Plant

ARGUMENTS = ["--set", "plant.unit_count=1"]
VALUE = "1.00321"


def check_bug(root):
    plant = Plant(root / "plant").start(*ARGUMENTS)
    plant.set_setpoint("u01", float(VALUE))
    wait_for_value(lambda: VALUE in str(plant.get_json("audit")), "the setpoint's audit entry")
    plant.stop()
    [path] = [path for path in (plant.directory / "operator/audit").iterdir() if VALUE.encode() in path.read_bytes()]
    if not IS_CONTROL:
        os.truncate(path, path.read_bytes().partition(VALUE.encode())[0].rfind(b"\n") + 1)
    plant.output_path.unlink()
    audit = plant.start(*ARGUMENTS).get_json("audit")
    is_listed = VALUE in str(audit)
    messages = plant.read_output() + str(plant.get_json("alarms")["active"])
    is_reported = audit["damaged_count"] > 0 or "audit" in messages
    return not is_listed and not is_reported, f"the entry is listed: {is_listed}; a loss is reported: {is_reported}"


if __name__ == "__main__":
    run_check(check_bug)
