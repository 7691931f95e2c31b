"""A cascade attributes a station's breach to other stations only if their faults explain it."""

import pytest
from program import run_peerex
from test_voltage_verdicts import run_unit

CASCADE = "plant.station_count = 4\ngrid.shared_ratio = 0.5\n"


def make_remote_fault(at_ms):
    return f'{{at_ms = {at_ms}, type = "wrong_output", target = "s[234].u01.c*", value_pu = 1, duration_ms = 600}}'


@pytest.mark.parametrize("duration_ms", [4000, 20000])
def test_station_is_not_blamed_for_wrong_outputs_in_others(duration_ms):
    assert "Verdict: outside" in run_unit(duration_ms, CASCADE, [make_remote_fault(500)], 1)
    assert "Verdict: outside" in run_peerex("check", "run", expected_status=1).stdout


def test_breach_before_the_remote_faults_still_fails():
    settings = CASCADE + "regulator = {kpr = 150, ta = 0, tr = 0}\nsensor.noise_rms_pu = 0.004"
    assert "s1   fail" in run_unit(5000, settings, [make_remote_fault(3000)], 1)


@pytest.mark.xfail(strict=True, reason="journal/cascade-blames-station-for-remote-faults.md")
def test_report_of_one_station_does_not_blame_it_for_wrong_outputs_in_others():
    run_unit(4000, CASCADE, [make_remote_fault(500)], 1)
    assert "Verdict: outside" in run_peerex("check", "run/stations/s1", expected_status=1).stdout


def test_remote_fault_that_moves_nothing_does_not_extend_a_later_one():
    settings = "plant.station_count = 2\ngrid.shared_ratio = 0.5\nregulator = {kpr = 150, ta = 0, tr = 0}\n"
    events = ['{at_ms = 0, type = "crash", target = "s2.u01.s[12]"}', make_remote_fault(4000)]
    assert "s1   fail" in run_unit(5000, settings + "sensor.noise_rms_pu = 0.004", events, 1)
