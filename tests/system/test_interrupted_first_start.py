"""A first `up` that ended while it wrote the initial stores."""

import shutil
from pathlib import Path

import pytest
from running_plant import SMALL_PLANT, start_plant


@pytest.mark.parametrize("has_empty_file", [False, True])
def test_unit_whose_initial_stores_are_unwritten_starts_as_new(has_empty_file):
    with start_plant(*SMALL_PLANT) as plant:
        plant.run_command("down")
    Path("plant/operator/identity.json").unlink()
    Path("plant/operator").rename("operator")
    shutil.rmtree("plant")
    Path("plant/nodes/u01.c1").mkdir(parents=True)
    Path("operator").rename("plant/operator")
    if has_empty_file:
        Path("plant/nodes/u01.c1/setpoint.store").touch()
    with start_plant(*SMALL_PLANT) as plant:
        plant.wait_for_time(200)
        assert plant.fetch_json("units/u01/setpoint")["value_pu"] == 1
        plant.run_command("down")
