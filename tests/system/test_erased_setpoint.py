"""What a gateway shows after all controllers of a unit have lost an acknowledged setpoint."""

from running_plant import SMALL_PLANT, start_plant

SETPOINT_PATH = "units/u01/setpoint"


def test_quorum_read_and_status_give_the_setpoint_that_the_controllers_have():
    with start_plant(*SMALL_PLANT) as plant:
        assert plant.send_request(SETPOINT_PATH, {"value_pu": 1.03})[0] == 200
        assert plant.fetch_json(SETPOINT_PATH)["value_pu"] == 1.03
        plant.wait_for_time(plant.inject_fault("crash", "u01.*", "disk=old", "duration_ms=20") + 1000)
        unit = plant.fetch_json("units/u01")
        assert {controller["setpoint"]["value_pu"] for controller in unit["controllers"]} == {1.0}
        assert (unit["setpoint"]["value_pu"], unit["regulation"]["target"]) == (1.0, 1.0)
        assert plant.fetch_json(SETPOINT_PATH)["value_pu"] == 1.0
