"""A LAN with "No delivery" must have lost all messages. --control cuts one node's link, not the trunk."""

from browser import open_console
from harness.check import IS_CONTROL, run_check
from running_plant import SMALL_PLANT, start_plant
from test_console_pages import wait_for_refresh


def check_bug(_):
    with start_plant(*SMALL_PLANT) as plant, open_console(plant.get_url("/#/network")) as console:
        plant.wait_for_time(plant.inject_fault("link_down", "u01.c1/a" if IS_CONTROL else "a.hall/up") + 2000)
        wait_for_refresh(console)
        text = " ".join(console.read_texts("#lans .panel")[0].split())
        return "No delivery" in text and "Lost now 100" not in text, text


if __name__ == "__main__":
    run_check(check_bug)
