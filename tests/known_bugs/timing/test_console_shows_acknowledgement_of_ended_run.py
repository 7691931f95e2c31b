"""A return to a snapshot undoes a setpoint that the open console has written. --control reloads the page."""

from browser import open_console
from harness.check import IS_CONTROL, run_check
from running_plant import SMALL_PLANT, start_plant
from test_console_pages import wait_for_refresh


def check_bug(_):
    with start_plant(*SMALL_PLANT) as plant, open_console(plant.console_url) as console:
        plant.run_command("snapshot", "save", "exercise")
        console.open_page("unit/u01")
        console.enter_setpoint("1.004")
        console.confirm_write()
        console.wait_for_text("#setpoint-result", "Acknowledged")
        plant.run_command("snapshot", "restore", "exercise")
        console.wait_for_text("#connection", "from exercise")
        if IS_CONTROL:
            console.driver.refresh()
        console.wait_for_text("#readings", "Setpoint\n1.0000")
        wait_for_refresh(console)
        text = console.read_texts("#setpoint-result")[0]
        return text.startswith("Acknowledged"), f"beside the setpoint 1.0000, the form says {text!r}"


if __name__ == "__main__":
    run_check(check_bug)
