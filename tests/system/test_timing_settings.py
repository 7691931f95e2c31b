"""Runs end, and can be replayed, with unusual timing."""

import os
import signal

import pytest
from background import read_process_table, read_report, start_peerex, wait_for_exit
from program import run_peerex, wait_until, write_scenario
from running_plant import start_plant


@pytest.mark.parametrize("execution_us, clock_error_us", [(10, 20), (5, 10)])
def test_run_ends_if_the_clock_error_exceeds_a_bridges_step(execution_us, clock_error_us):
    scenario = write_scenario(f"""duration_ms = 100
        plant.unit_count = 1
        timing = {{bridge_execution_us = {execution_us}, clock_error_us = {clock_error_us}}}""")
    assert "Verdict: pass" in run_peerex("run", scenario, "--output", "run").stdout


@pytest.mark.parametrize("delay_us", [5000, 5300])
def test_kill_of_a_slow_node_is_replayed(delay_us):
    scenario = write_scenario(f"""duration_ms = 2000
        plant.unit_count = 1
        event = [{{at_ms = 0, type = "slow", target = "u01.c1", delay_us = {delay_us}}},
                 {{at_ms = 50, type = "crash", target = "u01.b8"}}]""")
    with start_peerex("run", scenario, "--output", "run", "--speed", 0.5) as process:
        table = wait_until(lambda: "u01.b8" not in (nodes := read_process_table("run")) and nodes)
        os.kill(table["u01.c1"], signal.SIGKILL)
        wait_for_exit(process)
    assert read_report("run")["digest"] in run_peerex("run", "run/replay.toml", "--output", "replay").stdout


def test_unit_whose_breaker_has_opened_may_start_late():
    scenario = write_scenario("""duration_ms = 25000
        start = "cold"
        plant.unit_count = 1
        generator.active_power_pu = 0.1
        event = [{at_ms = 0, type = "crash", target = "u01.b*", duration_ms = 500},
                 {at_ms = 0, type = "load_rejection", target = "u01"}]""")
    assert "Verdict: pass" in run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run").stdout


def test_load_rejection_at_time_0_is_no_soft_start():
    with start_plant("--set", "plant.unit_count=1") as plant:
        assert plant.send_request("units/u01/setpoint", {"mode": "reactive_power", "value_pu": -0.3})[0] == 200
        plant.run_command("down", expected_status=3)
    scenario = write_scenario('plant.unit_count = 1\nevent = [{at_ms = 0, type = "load_rejection", target = "u01"}]')
    with start_plant(scenario, "--speed", 1000) as plant:
        plant.wait_for_time(30_000)
        assert "Verdict: pass" in plant.run_command("down").stdout


# With the last delay, the frames of a step are due at the latch of a later step.
@pytest.mark.parametrize("delay_us", [5000, 1300, 4900])
def test_stop_of_a_slow_node_is_replayed(delay_us):
    scenario = write_scenario(f"""plant.unit_count = 1
        timing.controller_execution_us = 100
        event = [{{at_ms = 0, type = "slow", target = "u01.c1", delay_us = {delay_us}}}]""")
    with start_plant(scenario) as plant:
        for signal_number in 3 * [signal.SIGSTOP, signal.SIGCONT]:
            os.kill(read_process_table("plant")["u01.c1"], signal_number)
            plant.wait_for_time(plant.read_status()["plant_ms"] + 500)
        plant.run_command("down")
    assert read_report("plant")["digest"] in run_peerex("run", "plant/replay.toml", "--output", "replay").stdout


def test_pause_within_a_negligible_clock_error_of_the_firing_is_no_miss():
    scenario = write_scenario("""duration_ms = 600
        plant.unit_count = 1
        timing.clock_error_us = 0
        event = [{at_ms = 0, type = "clock_error", target = "u01.b1", offset_us = -1},
                 {at_ms = 100.0005, type = "pause", target = "u01.b1", duration_ms = 5}]""")
    run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run")
