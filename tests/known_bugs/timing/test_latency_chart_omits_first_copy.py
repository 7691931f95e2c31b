"""On a ring, the console's chart must have the latency of the first copy. --control uses two equal trees."""

from browser import open_console
from harness.check import IS_CONTROL, run_check
from running_plant import SMALL_PLANT, start_plant
from test_console_pages import wait_for_refresh

RING = ["network.topology=hsr-ring", "network.unit_uplink_delay_us=120", "network.trunk_delay_us=120"]


def check_bug(_):
    options = [f"--set={setting}" for setting in ([] if IS_CONTROL else RING)]
    with start_plant(*SMALL_PLANT, *options) as plant, open_console(plant.get_url("/#/network")) as console:
        plant.wait_for_time(1000)
        wait_for_refresh(console)
        expected_us = max(pair[1] for pair in plant.fetch_json("network/trend")["columns"]["latency_us"] if pair)
        maxima_us = [max(filter(None, column)) for column in list(zip(*console.read_chart()))[1:]]
        is_shown = any(abs(maximum_us / expected_us - 1) < 0.1 for maximum_us in maxima_us)
        return not is_shown, f"the first copy takes {expected_us} us; the chart's series reach {maxima_us}"


if __name__ == "__main__":
    run_check(check_bug)
