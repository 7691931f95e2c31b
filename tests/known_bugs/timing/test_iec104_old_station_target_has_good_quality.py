"""A gateway that cannot hear the units must mark the station's target and mode as not topical."""

from harness.check import IS_CONTROL, run_check
from harness.gateways import Plant
from harness.iec104 import Iec104Master

TARGET_ADDRESS, MODE_ADDRESS = 2, 4


def check_bug(_):
    with Plant("plant.unit_count=3") as plant:
        plant.post_json(0, "station/setpoint", {"mode": "bus_voltage", "value_pu": 1.0})
        master = Iec104Master(plant.iec104_port)
        plant.wait_plant_ms(300)
        assert master.interrogate_station()[TARGET_ADDRESS].value == 1.0
        if not IS_CONTROL:
            plant.check_command("fault", "isolate", "gateway1")
        plant.wait_plant_ms(500)
        plant.post_json(1, "station/setpoint", {"mode": "reactive_power", "value_pu": 0.125})
        plant.wait_plant_ms(3000)
        points = master.interrogate_station()
        print("voltage of u01:", points[1001])
        wrong_points = [points[address] for address, expected in ((TARGET_ADDRESS, 0.125), (MODE_ADDRESS, 1))
                        if points[address].value != expected
                        and not (points[address].is_not_topical or points[address].is_invalid)]
        return bool(wrong_points), ("3 s after the acknowledgement of reactive_power 0.125, gateway1 has these old "
                                    f"points with good quality: {[point[:2] for point in wrong_points]}")


if __name__ == "__main__":
    run_check(check_bug)
