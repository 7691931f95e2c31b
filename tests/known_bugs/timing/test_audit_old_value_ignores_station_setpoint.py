"""The old value of a unit's audit entry must be the newest setpoint that was acknowledged before it."""

from harness.check import IS_CONTROL, run_check, wait_for_value
from harness.gateways import Plant

ROUND_COUNT = 5


def check_bug(_):
    wrong_entries = []
    with Plant("plant.unit_count=3") as plant:
        for _ in range(ROUND_COUNT):
            plant.post_json(0, "units/u01/setpoint", {"value_pu": 0.999})
            plant.wait_plant_ms(200)
            plant.check_command("fault", "isolate", "gateway2")
            plant.wait_plant_ms(200)
            # The control gives u01 the same setpoint by a request for the unit.
            path = "units/u01/setpoint" if IS_CONTROL else "station/setpoint"
            plant.post_json(0, path, {"mode": "bus_voltage", "value_pu": 1.001})
            plant.wait_plant_ms(300)
            plant.check_command("clear")
            wait_for_value(
                lambda: plant.post_json(1, "units/u01/setpoint", {"value_pu": 1.002}), "gateway2 acknowledges"
            )
            entry = plant.get_json(0, "audit?limit=1&action=setpoint")["entries"][0]
            if (entry["old_mode"], entry["old_value"]) != ("bus_voltage", 1.001):
                wrong_entries.append((entry["old_mode"], entry["old_value"], entry["result"]))
    return (
        bool(wrong_entries),
        (
            f"{len(wrong_entries)} of {ROUND_COUNT} entries do not have the old setpoint "
            f"bus_voltage 1.001: {wrong_entries[:1]}"
        ),
    )


if __name__ == "__main__":
    run_check(check_bug)
