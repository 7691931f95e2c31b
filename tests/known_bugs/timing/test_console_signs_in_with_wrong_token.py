"""A wrong token must not end the sign-in. --control enters the plant's token."""

from browser import open_console
from harness.check import IS_CONTROL, run_check
from running_plant import SMALL_PLANT, start_plant
from test_console_pages import wait_for_refresh


def check_bug(_):
    with start_plant(*SMALL_PLANT) as plant, open_console(plant.get_url("/")) as console:
        console.wait_for_text("#session-button", "Sign in")
        console.find_element("#session-button").click()
        console.find_element("#token").send_keys(plant.token if IS_CONTROL else "0" * len(plant.token))
        console.confirm_write()
        wait_for_refresh(console)
        text = console.read_texts("#session")[0]
        return "Invalid token" in text and "Sign out" in text, f"the header says {text!r}"


if __name__ == "__main__":
    run_check(check_bug)
