"""With [operators] traffic, a refused request and a repeated one must not change the station's target."""

from harness.check import IS_CONTROL, run_check
from harness.gateways import Plant

FIRST_REQUEST = {"mode": "bus_voltage", "value_pu": 1.01, "request_id": "shift-42"}
NEWER_TARGET_PU = 0.99
CASES = {"reused id": {**FIRST_REQUEST, "value_pu": 1.03}, "declared retry": {**FIRST_REQUEST, "attempt": "retry"}}


def check_bug(_):
    with Plant("plant.unit_count=2", f"operators.rate_per_s={0 if IS_CONTROL else 5}") as plant:
        plant.post_json(0, "station/setpoint", FIRST_REQUEST)
        findings = []
        for name, request in CASES.items():
            plant.post_json(0, "station/setpoint", {"mode": "bus_voltage", "value_pu": NEWER_TARGET_PU})
            plant.wait_plant_ms(2000)
            target_pu = plant.get_json(0, "status")["station"]["value_pu"]
            if target_pu != NEWER_TARGET_PU:
                raise RuntimeError(f"expected the target {NEWER_TARGET_PU} before the case, got {target_pu}")
            status, reply = plant.send_request(0, "station/setpoint", request)
            plant.wait_plant_ms(4000)
            station = plant.get_json(0, "status")["station"]
            print(
                f"{name}: {status} {reply['result']}; 4 s later the target is {station['value_pu']}, "
                f"and the bus is at {station['bus_voltage_pu']}"
            )
            if station["value_pu"] != NEWER_TARGET_PU:
                findings.append(name)
        print(
            "audit:",
            [(entry["new_value"], entry["result"]) for entry in reversed(plant.get_json(0, "audit")["entries"])],
        )
        print(plant.run_command("down").stdout.splitlines()[-1])
    return bool(findings), f"the acknowledged target {NEWER_TARGET_PU} was replaced in the cases {findings}"


if __name__ == "__main__":
    run_check(check_bug)
