"""When another client replaces the form's setpoint, the form must name the new one. --control writes no other."""

from browser import open_console
from harness.check import IS_CONTROL, run_check
from running_plant import SMALL_PLANT, start_plant

FINAL_PU = 1.002 if IS_CONTROL else 1.004


def check_bug(_):
    with start_plant(*SMALL_PLANT) as plant, open_console(plant.console_url) as console:
        console.open_page("unit/u01")
        console.enter_setpoint("1.002")
        console.confirm_write()
        console.wait_for_text("#setpoint-result", "Acknowledged")
        if not IS_CONTROL:
            plant.run_command("setpoint", "u01", FINAL_PU)
            console.wait_for_text("#setpoint-result", "Replaced")
        text = console.read_texts("#setpoint-result")[0]
        return str(FINAL_PU) not in text, f"the setpoint is {FINAL_PU}, and the form says {text!r}"


if __name__ == "__main__":
    run_check(check_bug)
