"""A bus voltage target beyond the units' limits must give a note or an alarm. --control has a reachable target."""

from harness.check import IS_CONTROL, run_check
from running_plant import start_plant

TARGET_PU = 1.01 if IS_CONTROL else 1.1


def check_bug(_):
    with start_plant("--set", "plant.unit_count=1", "--jobs", 1, "--speed", 100) as plant:
        plant.run_command("setpoint", "station", TARGET_PU, "--mode", "bus_voltage")
        plant.wait_for_time(plant.read_status()["plant_ms"] + 25000)
        status = plant.fetch_json("status")
        voltage_pu = status["station"]["bus_voltage_pu"]
        notes = [status["station"].get("note"), status["units"][0]["regulation"]["note"],
                 *plant.fetch_json("alarms")["active"]]
        return abs(voltage_pu - TARGET_PU) > 0.02 and not any(notes), f"the bus is at {voltage_pu} pu; notes: {notes}"


if __name__ == "__main__":
    run_check(check_bug)
