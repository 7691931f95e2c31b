"""The audit log's filter for a unit must list a station request that changed it. --control writes to the unit."""

from harness.check import IS_CONTROL, run_check
from running_plant import SMALL_PLANT, start_plant


def check_bug(_):
    with start_plant(*SMALL_PLANT) as plant:
        plant.run_command("setpoint", "u02" if IS_CONTROL else "station", 1.001, "--mode", "bus_voltage")
        entries = plant.fetch_json("audit?target=u02")["entries"]
        return not entries, f"the setpoint of u02 has changed, and its filter has {len(entries)} entries"


if __name__ == "__main__":
    run_check(check_bug)
