"""A restart after generator.setpoint_pu has changed."""

from running_plant import SMALL_PLANT, start_plant


def test_changed_initial_setpoint_applies_until_an_operator_has_set_one():
    with start_plant(*SMALL_PLANT) as plant:
        plant.run_command("setpoint", "u02", 1.004)
        plant.run_command("down")
    with start_plant(*SMALL_PLANT, "--set", "generator.setpoint_pu=1.02") as plant:
        plant.wait_for_time(1500)
        assert [plant.fetch_json(f"units/{unit}/setpoint")["value_pu"] for unit in ("u01", "u02")] == [1.02, 1.004]
        assert "0 excused" in plant.run_command("down").stdout
