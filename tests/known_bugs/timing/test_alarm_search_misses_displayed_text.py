"""The alarm log's search must find the text that its rows show. --control searches for the subject."""

from browser import open_console
from harness.check import IS_CONTROL, run_check
from running_plant import SMALL_PLANT, start_plant
from test_console_pages import wait_for_refresh


def check_bug(_):
    with start_plant(*SMALL_PLANT) as plant, open_console(plant.get_url("/#/alarms")) as console:
        plant.inject_fault("link_down", "u01.c1/a")
        console.wait_for_text("#alarm-log tbody tr", "LAN A")
        console.find_element("#alarm-search").send_keys("u01.c1" if IS_CONTROL else "LAN A")
        wait_for_refresh(console)
        rows = console.read_texts("#alarm-log tbody tr")
        return not any("LAN A" in row for row in rows), f"the rows are {rows}"


if __name__ == "__main__":
    run_check(check_bug)
