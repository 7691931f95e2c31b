"""Sending a `partial` station request again, as the manual says, must complete it once the plant is healthy."""

from harness.check import IS_CONTROL, run_check
from harness.gateways import Plant

REQUEST = {"mode": "bus_voltage", "value_pu": 1.005}
RETRY_COUNT = 4


def check_bug(_):
    with Plant("plant.unit_count=3") as plant:
        for unit in ("u01", "u02", "u03"):
            plant.post_json(0, f"units/{unit}/setpoint", {"value_pu": 1.0})
        plant.check_command("fault", "isolate", "u01.c1", "u01.c2")
        plant.wait_plant_ms(300)
        _, reply = plant.send_request(0, "station/setpoint", REQUEST)
        assert reply["reason"] == "partial", reply
        plant.check_command("clear")
        plant.wait_plant_ms(1000)
        retry = REQUEST | {"request_id": reply["request_id"]} | ({} if IS_CONTROL else {"attempt": "retry"})
        for index in range(RETRY_COUNT):
            _, reply = plant.send_request(index % 2, "station/setpoint", retry)
        # A reply that tells the client to use a new id would be correct too.
        is_endless = reply.get("reason") == "partial" and "send it again" in reply["error"]
        return is_endless, (f"retry {RETRY_COUNT} in a healthy plant is {reply['result']} ({reply.get('reason')}: "
                            f"{reply.get('error')}); u01: {reply['units']['u01']}")


if __name__ == "__main__":
    run_check(check_bug)
