"""A new alarm arrives while "Acknowledge all" is open, after a return to a snapshot. --control omits the return."""

from browser import open_console
from harness.check import IS_CONTROL, run_check, wait_for_value
from running_plant import SMALL_PLANT, start_plant
from test_console_pages import wait_for_refresh


def check_bug(_):
    with start_plant(*SMALL_PLANT) as plant, open_console(plant.console_url) as console:
        def find_alarm(subject):
            return next((row for row in plant.fetch_json("alarms")["active"] if row["subject"] == subject), None)

        plant.run_command("snapshot", "save", "exercise")
        plant.wait_for_time(plant.read_status()["plant_ms"] + 4000)
        plant.inject_fault("crash", "u01.b1")
        console.open_page("alarms")
        console.wait_for_text("#alarm-summary", "u01.b1")
        console.find_element("#acknowledge-all:enabled").click()
        if not IS_CONTROL:
            plant.run_command("snapshot", "restore", "exercise")
        plant.inject_fault("crash", "u02.b1")
        wait_for_value(lambda: find_alarm("u02.b1"), "the later alarm")
        if console.read_texts("dialog"):
            console.confirm_write()
        wait_for_refresh(console)
        is_acknowledged = find_alarm("u02.b1")["acknowledged"]
        return is_acknowledged, f"the later alarm is acknowledged: {is_acknowledged}"


if __name__ == "__main__":
    run_check(check_bug)
