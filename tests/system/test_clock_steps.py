"""A step of all of a unit's clocks by many cycles interrupts its control, which is `outside` and never `fail`."""

import pytest
from background import read_report
from test_voltage_verdicts import run_unit


def run_clock_step(duration_ms, settings, events, other_clauses=()):
    """Returns the report, whose only violations must be the cycles without control, and other_clauses."""
    run_unit(duration_ms, settings, events, 1)
    report = read_report("run")
    violations = [violation for promise in report["promises"].values() for violation in promise["violations"]]
    assert {violation["clause"] for violation in violations} == {"not_controlled", *other_clauses}
    assert report["verdict"] == "outside"
    assert not any(promise["open_questions"] for promise in report["promises"].values())
    return report


def test_step_of_all_clocks_is_beyond_the_premise_until_the_bridges_can_fire():
    step = '{at_ms = 100, type = "clock_error", target = "*", offset_us = 60000, duration_ms = 500}'
    report = run_clock_step(3000, "", [step])
    assert (report["recovery"], report["metrics"]["max_miss_run"]) == ("recovered", 60)


@pytest.mark.parametrize("fault, other_clauses", [
    ('at_ms = 40, type = "crash", target = "u01.b*", duration_ms = 5', []),
    ('at_ms = 130, type = "crash", target = "u01.c[1-3]", duration_ms = 300', []),
    ('at_ms = 130, type = "pause", target = "u01.b*", duration_ms = 200', ["out_of_band"]),
    ('at_ms = 200, type = "pause", target = "u01.b1", duration_ms = 200', [])])
def test_bridges_count_out_of_order_commands_only_while_they_receive_them(fault, other_clauses):
    step = '{at_ms = 10, type = "clock_error", target = "u01.*", offset_us = 5000000, duration_ms = 150}'
    run_clock_step(3000, "", [step, f"{{{fault}}}"], other_clauses)


def test_first_command_of_a_new_order_is_no_repetition():
    run_clock_step(1500, "seed = 3",
                   ['{at_ms = 10, type = "clock_error", target = "u01.*", offset_us = 150000, duration_ms = 20}',
                    '{at_ms = 81, type = "pause", target = "u01.b1", duration_ms = 5}'])


def test_lead_of_a_command_that_fires_after_a_short_clock_step_counts():
    run_clock_step(1400, "seed = 2201",
                   ['{at_ms = 34.7, type = "clock_error", target = "u01.*", offset_us = 293271, duration_ms = 2}'])
