"""The memory of a running plant's launcher."""

from pathlib import Path

from program import wait_until, write_scenario
from running_plant import extract_group, start_plant


def test_periodic_check_returns_its_memory_to_the_system():
    # Each check parses these events again.
    events = ",\n".join(f'{{at_ms = {3_000_000 + index}, type = "setpoint", target = "u01", value_pu = 1.0}}'
                        for index in range(40_000))
    scenario = write_scenario(f"duration_ms = 3600000\nplant.unit_count = 1\nplant.bridges_per_unit = 2\n"
                              f"event = [{events}]")
    with start_plant(scenario, "--history-mib", 1, "--speed", 1000, "--jobs", 1) as plant:
        def read_anonymous_mib():
            return int(extract_group(r"RssAnon:\s+(\d+)", Path(f"/proc/{plant.process_id}/status").read_text())) >> 10

        plant.wait_for_time(1000)
        initial_mib = read_anonymous_mib()
        # The first check has ended by then, because the plant waits for it before the second.
        plant.wait_for_time(22_000)
        wait_until(lambda: read_anonymous_mib() < initial_mib + 20)
