"""The Audit page must link the two attempts of one request. --control sends no retry."""

import re

from browser import open_console
from harness.check import IS_CONTROL, run_check
from running_plant import SMALL_PLANT, start_plant

REQUEST = {"value_pu": 1.002, "request_id": "shift-42"}


def check_bug(_):
    with start_plant(*SMALL_PLANT) as plant, open_console(plant.console_url) as console:
        for index in range(1 if IS_CONTROL else 2):
            assert plant.send_request("units/u01/setpoint", REQUEST, index)[0] == 200
        console.open_page("audit")
        console.wait_for_text("tbody tr", "1.002")
        rows = console.read_texts("tbody tr")
        return len(rows) > 1 and not re.search("shift-42|[Rr]etry", rows[0]), f"the rows are {rows}"


if __name__ == "__main__":
    run_check(check_bug)
