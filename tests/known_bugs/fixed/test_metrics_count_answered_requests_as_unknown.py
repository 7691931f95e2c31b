"""peerex_setpoint_requests_total must not count an acknowledged or refused request as `unknown`."""

import re

from harness.check import IS_CONTROL, run_check
from harness.gateways import Plant
from harness.iec104 import Iec104Master


def check_bug(_):
    with Plant("plant.unit_count=4") as plant:
        def get_unknown_count():
            text = plant.get_json(0, "/metrics").decode()
            return int(re.search(r'^peerex_setpoint_requests_total\{result="unknown"\} (\d+)', text, re.M)[1])

        if not IS_CONTROL:
            plant.post_json(0, "units/u04/setpoint", {"mode": "field_current", "value_pu": 1.4})
        for _ in range(5):
            plant.post_json(0, "station/setpoint", {"mode": "bus_voltage", "value_pu": 1.0})
        station_count = get_unknown_count()

        master = Iec104Master(plant.iec104_port)
        assert master.select_setpoint(1200, 1.001)
        if not IS_CONTROL:
            plant.post_json(0, "units/u01/setpoint", {"value_pu": 1.002})
        assert master.execute_setpoint(1200, 1.001) is IS_CONTROL
        iec104_count = get_unknown_count() - station_count
        assert not plant.get_json(0, "audit?result=unknown")["entries"]
        return station_count + iec104_count > 0, (f"no request was unknown, but the counter has {station_count} for 5 "
                                                  f"station requests and {iec104_count} for one IEC 104 execution")


if __name__ == "__main__":
    run_check(check_bug)
