"""In a cascade's console, goes to the other station and back. --control goes to another page of the same station."""

from browser import open_console
from harness.check import IS_CONTROL, run_check
from test_console_pages import wait_for_refresh
from test_running_cascade import TWO_STATIONS, start_cascade


def check_bug(_):
    with start_cascade(*TWO_STATIONS) as (cascade, _, _), open_console(cascade.console_url) as console:
        console.wait_for_text('section[data-station="s2"] .unit', "u01")
        console.wait_for_text("#session-button", "Sign out")
        console.find_element(f'section[data-station="{"s1" if IS_CONTROL else "s2"}"] .unit').click()
        console.wait_for_text("h1", "Unit u01")
        console.driver.back()
        console.wait_for_text('section[data-station="s2"] .unit', "u01")
        wait_for_refresh(console)
        text = console.read_texts("#session-button")[0]
        return text != "Sign out", f"the header offers {text!r}"


if __name__ == "__main__":
    run_check(check_bug)
