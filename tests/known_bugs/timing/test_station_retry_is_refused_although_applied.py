"""The retry of a station request that an earlier run has applied must not be answered with `refused`."""

from harness.check import IS_CONTROL, run_check
from harness.gateways import Plant

UNIT_REQUEST = {"value_pu": 1.04, "request_id": "unit-request"}
STATION_REQUEST = {"mode": "bus_voltage", "value_pu": 1.04, "request_id": "station-request"}


def check_bug(_):
    with Plant("plant.unit_count=2") as plant:
        plant.post_json(0, "units/u01/setpoint", UNIT_REQUEST)
        plant.post_json(0, "station/setpoint", STATION_REQUEST)
        plant.post_json(0, "station/setpoint", {"mode": "bus_voltage", "value_pu": 1.0})
        plant.run_command("down")
        if not IS_CONTROL:
            plant.options += ["--set", "regulator.setpoint_max_pu=1.03"]
        plant.start_plant()
        print("unit:", *plant.send_request(0, "units/u01/setpoint", {**UNIT_REQUEST, "attempt": "retry"}))
        status, reply = plant.send_request(0, "station/setpoint", {**STATION_REQUEST, "attempt": "retry"})
        print("station:", status, reply)
        results = [entry["result"] for entry in reversed(plant.get_json(0, "audit")["entries"])
                   if entry["request_id"] == STATION_REQUEST["request_id"]]
        return reply["result"] == "refused", f"the audit log has the results {results} for the station's id"


if __name__ == "__main__":
    run_check(check_bug)
