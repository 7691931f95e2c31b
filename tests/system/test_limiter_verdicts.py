"""A unit that two opposed limiters hold is `limited`."""

from background import read_report
from program import run_peerex, write_scenario


def test_grid_overvoltage_beyond_the_under_excitation_limit_is_outside():
    scenario = write_scenario("""duration_ms = 8000
        plant.unit_count = 1
        event = [{at_ms = 1000, type = "grid_voltage", value_pu = 1.3, duration_ms = 5000}]""")
    run_peerex("run", scenario, "--output", "run", "--runtime", "inprocess", expected_status=1)
    assert {violation["clause"] for violation in read_report("run")["promises"]["voltage"]["violations"]} == {"limited"}
