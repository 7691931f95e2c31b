"""The final checks of one station do not assume that the others have its setpoints."""

from program import run_peerex, write_scenario


def test_cascade_passes_if_one_station_alone_delivers_reactive_power():
    scenario = write_scenario("""
        duration_ms = 20000
        plant = { station_count = 3, unit_count = 1 }
        grid = { voltage_pu = 1.06, fluctuation_pu = 0, shared_ratio = 0.5 }
        generator = { active_power_pu = 0.5 }
        event = [{ at_ms = 100, type = "setpoint", target = "s1.u01", mode = "reactive_power", value_pu = 0.215 }]""")
    run_peerex("run", scenario, "--runtime", "inprocess", "--jobs", 1, "--output", "run")
