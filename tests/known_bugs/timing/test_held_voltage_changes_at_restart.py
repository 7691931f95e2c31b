"""`down` and `up` must keep the voltage of a unit in the mode `hold`. --control leaves the unit in voltage control."""

from harness.check import IS_CONTROL, TIMEOUT_S, run_check, wait_for_value
from harness.plant import Plant


def read_settled_voltage(plant):
    end_ms = plant.get_json("status")["plant_ms"] + 8000
    wait_for_value(lambda: plant.get_json("status")["plant_ms"] > end_ms, f"plant time {end_ms} ms", TIMEOUT_S)
    return plant.get_json("units/u01")["measurement"]["voltage_pu"]


def check_bug(root):
    plant = Plant(root / "plant").start("--set", "plant.unit_count=1", "--speed", 100)
    if IS_CONTROL:
        plant.set_setpoint("u01", 1.03)
    else:
        plant.run_command("setpoint", "station", 1.02, "--mode", "bus_voltage")
        read_settled_voltage(plant)
        plant.run_command("setpoint", "station", 0, "--mode", "off")
    expected_pu = read_settled_voltage(plant)
    assert expected_pu > 1.015, expected_pu
    plant.stop()
    voltage_pu = read_settled_voltage(plant.start("--speed", 100))
    return abs(voltage_pu - expected_pu) > 0.005, f"the voltage was {expected_pu} pu, and is now {voltage_pu} pu"


if __name__ == "__main__":
    run_check(check_bug)
