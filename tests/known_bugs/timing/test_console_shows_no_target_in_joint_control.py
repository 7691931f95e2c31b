"""A unit in joint control must show its target, or why it has none. --control leaves it in voltage control."""

import re

from browser import open_console
from harness.check import IS_CONTROL, run_check
from running_plant import SMALL_PLANT, start_plant


def check_bug(_):
    with start_plant(*SMALL_PLANT) as plant, open_console(plant.console_url) as console:
        if not IS_CONTROL:
            plant.run_command("setpoint", "station", 1.0, "--mode", "bus_voltage")
        plant.wait_for_time(plant.read_status()["plant_ms"] + 300)
        console.open_page("unit/u01")
        console.wait_for_text("#readings", "Setpoint")
        text = console.read_texts("#readings .setpoint")[0]
        return not re.search(r"\d", text) and not console.read_texts("#readings .note"), f"the setpoint is {text!r}"


if __name__ == "__main__":
    run_check(check_bug)
