"""The command line applies exactly the values that the user wrote."""

import pytest
from background import compute_inprocess_digest
from program import run_peerex, write_scenario
from running_plant import SMALL_PLANT, start_plant


def test_empty_value_or_request_id_writes_no_setpoint():
    with start_plant(*SMALL_PLANT) as plant:
        initial_version = plant.fetch_json("units/u01/setpoint")["version"]
        for arguments in [["", "--mode", "field_current"], [1.01, "--request-id", ""]]:
            assert "is empty" in plant.run_command("setpoint", "u01", *arguments, expected_status=2).stderr
        assert plant.fetch_json("units/u01/setpoint")["version"] == initial_version


def test_command_line_retries_a_request_of_http():
    with start_plant(*SMALL_PLANT) as plant:
        _, reply = plant.send_request("units/u01/setpoint", {"value_pu": 1.004274, "request_id": "shift-42"})
        result = plant.run_command("setpoint", "u01", "1.004274", "--request-id", "shift-42")
        assert f"version {reply['version']}" in result.stdout


@pytest.mark.parametrize("general, specific, other_value", [
    ('link."*/up".delay_us = 2', 'link."?.hall/up".delay_us = 500', 'link."*/up".rate_mbit_s = 900'),
    ('unit."u*".regulator.kpr = 10', 'unit."u0[1]".regulator.kpr = 12', 'unit."u*".generator.active_power_pu = 0.7'),
])
def test_another_key_of_a_glob_leaves_the_order_of_its_values(general, specific, other_value):
    expected_text = run_peerex("show", write_scenario("\n".join([general, other_value, specific]))).stdout
    assert run_peerex("show", write_scenario("\n".join([general, specific])), "--set", other_value).stdout == (
        expected_text)
    digests = [compute_inprocess_digest(write_scenario("\n".join(["plant.unit_count = 2", other_value, *lines])))
               for lines in ([specific, general], [general])]
    assert digests[0] == digests[1]


def test_import_refuses_an_empty_field():
    record = "1 'GENSAL' 1, 5.0, 0.05, 0.2, {} 5.0, 0, 1.5, 1.2, 0.4, 0.25, 0.12, 0.03, 0.25,,, /,,\n"
    run_peerex("import", write_scenario(record.format(""), "case.dyr"))
    run_peerex("import", write_scenario(record.format(","), "case.dyr"), expected_status=2)
