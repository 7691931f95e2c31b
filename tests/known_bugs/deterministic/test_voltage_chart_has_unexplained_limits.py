"""Before any event, the voltage chart's limits must be near 1%. --control has a network that prevents the trip."""

from harness.check import IS_CONTROL, run_check
from harness.commands import run_scenario
from harness.pages import read_charts

SCENARIO = f"""duration_ms = 3000
plant.unit_count = 4
generator.h = 4.2
network = {{ priority_queues = {str(IS_CONTROL).lower()}, shaping = {str(IS_CONTROL).lower()} }}
link."?.hall/up".rate_mbit_s = 100
event = [{{ at_ms = 1000, type = "grid_fault", reactance_pu = 0.1, duration_ms = 100 }}]
"""


def check_bug(directory):
    chart = read_charts(run_scenario(directory, "run", SCENARIO)[0] / "report.html")["u01: terminal voltage"]
    assert chart["xValues"][0] < 1000
    limit_pu = next(series for series in chart["series"] if series["name"] == "upper limit")["values"][0]
    return limit_pu > 1.1, f"at {chart['xValues'][0]} ms, the upper limit is {limit_pu} pu"


if __name__ == "__main__":
    run_check(check_bug)
