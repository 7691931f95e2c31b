"""From a waveform, the link to another station must open its records. --control starts from the list of records."""

from browser import open_console
from harness.check import IS_CONTROL, run_check
from running_plant import SHORT_RECORDS
from test_console_pages import wait_for_refresh
from test_running_cascade import TWO_STATIONS, start_cascade


def check_bug(_):
    with start_cascade(*TWO_STATIONS, *SHORT_RECORDS) as (_, first, _), open_console(first.get_url("/")) as console:
        first.inject_fault("trigger_record", "u01")
        name = first.wait_for_records("u01", 6)[0]["name"]
        console.wait_for_text("#stations a", "s2")
        console.open_page("records" if IS_CONTROL else f"waveform/{name}")
        wait_for_refresh(console)
        url = console.driver.execute_script("return document.querySelector('#stations a:last-child').href")
        return not url.endswith("#/records"), f"the link to s2 is {url}"


if __name__ == "__main__":
    run_check(check_bug)
