"""The serving gateway crashes during the station's Raise. --control raises a unit instead."""

import signal

from browser import open_console
from harness.check import IS_CONTROL, run_check, wait_for_value
from running_plant import SMALL_PLANT, start_plant


def check_bug(_):
    with start_plant(*SMALL_PLANT) as plant, open_console(plant.console_url) as console:
        if IS_CONTROL:
            console.open_page("unit/u01")
            console.wait_for_text("#readings", "Setpoint")
        else:
            plant.run_command("setpoint", "station", 1.0, "--mode", "bus_voltage")
            console.wait_for_text("#station-readings", "2 of 2 units")
        console.find_element("#setpoint-raise:enabled").click()
        plant.signal_node("gateway1", signal.SIGSTOP)
        console.confirm_write()
        wait_for_value(lambda: console.read_texts("#setpoint-result")[0], "the start of the write")
        plant.signal_node("gateway1", signal.SIGKILL)
        wait_for_value(lambda: not console.read_texts("#setpoint-result")[0].startswith("Waiting"), "the result")
        text = console.read_texts("#setpoint-result")[0]
        return not text.startswith("Acknowledged"), text


if __name__ == "__main__":
    run_check(check_bug)
