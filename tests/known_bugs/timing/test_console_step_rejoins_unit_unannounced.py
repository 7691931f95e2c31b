"""The station's Raise takes a unit back into joint control. With --control that unit regulates its field current."""

from browser import open_console
from harness.check import IS_CONTROL, run_check
from running_plant import SMALL_PLANT, start_plant


def check_bug(_):
    with start_plant(*SMALL_PLANT) as plant, open_console(plant.console_url) as console:
        plant.run_command("setpoint", "station", 1.0, "--mode", "bus_voltage")
        plant.run_command("setpoint", "u02", *([1.5, "--mode", "field_current"] if IS_CONTROL else [1.01]))
        console.wait_for_text("#station-readings", "1 of 2 units")
        console.find_element("#setpoint-raise:enabled").click()
        text = console.find_element("dialog").text
        console.confirm_write()
        console.wait_for_text("#setpoint-result", "Acknowledged")
        has_joined = plant.fetch_json("units/u02/setpoint")["mode"] == "bus_voltage"
        return has_joined and "u02" not in text, f"u02 has joined: {has_joined}; the dialog said {text!r}"


if __name__ == "__main__":
    run_check(check_bug)
