"""Sorts a study's ranking by its margins. --control sorts it by its case numbers."""

from browser import open_console
from harness.check import IS_CONTROL, run_check
from harness.commands import run_command

SCENARIO = """duration_ms = 300
plant = { unit_count = 1, sensors_per_unit = 3, bridges_per_unit = 2 }
link."b.hall/up".delay_us = 450
"""
SORT_SCRIPT = """const row = [...document.querySelectorAll("th")].find((th) => th.textContent === "Rank").parentNode;
    const cell = [...row.cells].find((th) => th.textContent === arguments[0]);
    cell.click();
    return [...cell.closest("table").tBodies[0].rows].map(({cells}) => parseFloat(cells[cell.cellIndex].textContent))"""


def check_bug(directory):
    run_command(directory, "study", SCENARIO, "contingency", "contingency.json", "--at-ms", 50, "--failure-ms", 100)
    with open_console((directory / "study/contingency.html").as_uri()) as page:
        values = page.driver.execute_script(SORT_SCRIPT, "Case" if IS_CONTROL else "Margin")
    return values not in (sorted(values), sorted(values, reverse=True)), f"the sorted column is {values}"


if __name__ == "__main__":
    run_check(check_bug)
