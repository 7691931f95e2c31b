"""A gateway that cannot hear an alarm's observers must not send the unit's alarm point as off with good quality."""

from harness.check import IS_CONTROL, run_check
from harness.gateways import Plant
from harness.iec104 import ALARM_NAMES, Iec104Master

STATION_ADDRESS = 100 + ALARM_NAMES.index("peer_outvoted")
UNIT_ADDRESS = 1000 + STATION_ADDRESS
FIRING_BRIDGES_ADDRESS = 1012


def check_bug(_):
    with Plant("plant.unit_count=2") as plant:
        if not IS_CONTROL:
            plant.post_json(
                0,
                "faults",
                {"type": "isolate", "target": "gateway1", "from": [f"u01.b{number}" for number in range(1, 9)]},
            )
        plant.wait_plant_ms(600)
        plant.post_json(0, "faults", {"type": "wrong_output", "target": "u01.c1", "value_pu": -0.5})
        plant.wait_plant_ms(1000)
        points, expected_points = (
            Iec104Master(plant.iec104_port + gateway).interrogate_station() for gateway in (0, 1)
        )
        assert expected_points[UNIT_ADDRESS].value, "gateway2 does not show the alarm"
        for address in (STATION_ADDRESS, UNIT_ADDRESS, FIRING_BRIDGES_ADDRESS):
            print("gateway1:", points[address], "gateway2:", expected_points[address].value)
        point = points[UNIT_ADDRESS]
        return (
            not (point.value or point.is_not_topical or point.is_invalid),
            (
                f"peer_outvoted of u01 is active, and gateway1 sends {point.value} with not topical ="
                f" {point.is_not_topical}"
            ),
        )


if __name__ == "__main__":
    run_check(check_bug)
