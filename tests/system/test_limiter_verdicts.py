"""A unit that two opposed limiters hold is `limited`."""

import pytest

from background import read_report
from program import run_peerex, write_scenario


@pytest.mark.parametrize("voltage_pu, limits", [
    (1.3, ""), (1.4, "uel_q0_pu = -1, uel_q1_pu = -1, scl_time_s = 3"),
    (1.4, "uel_q0_pu = -1, uel_q1_pu = -1, scl_time_s = 1")])
def test_grid_overvoltage_beyond_the_under_excitation_limit_is_outside(voltage_pu, limits):
    scenario = write_scenario(f"""duration_ms = 20000
        plant.unit_count = 1
        regulator = {{{limits}}}
        event = [{{at_ms = 1000, type = "grid_voltage", value_pu = {voltage_pu}, duration_ms = 18000}}]""")
    run_peerex("run", scenario, "--output", "run", "--runtime", "inprocess", expected_status=1)
    assert {violation["clause"] for violation in read_report("run")["promises"]["voltage"]["violations"]} == {"limited"}


def test_volts_per_hertz_limiter_does_not_excuse_a_weak_regulator():
    scenario = write_scenario("""duration_ms = 12000
        plant.unit_count = 1
        regulator = {model = "SEXS", k = 1, vhz_limit_pu = 1.03}
        event = [{at_ms = 500, type = "grid_voltage", value_pu = 1.1}]""")
    run_peerex("run", scenario, "--output", "run", "--runtime", "inprocess", expected_status=1)
    assert read_report("run")["verdict"] == "fail"
