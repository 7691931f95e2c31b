"""The clients' record finds each kind of loss."""

from dataclasses import replace

from .client_record import ClientRecord, Read, Trigger
from .readers import DisplayedSetpoint, check_displayed_setpoints
from .setpoint_promise import Attempt

FIRST = Attempt("a", "u01", 1.001, "gateway1", 0, 1, "acknowledged", version=10)
MODBUS = Attempt("b", "u01", 1.002, "gateway2", 2, 3, "acknowledged")


def find_violations(*attempts, **members):
    return " ".join(ClientRecord(list(attempts), **{"run_durations_ms": {0: 100}, **members}).find_violations())


def test_consistent_record_has_no_violation():
    assert not find_violations(FIRST, MODBUS, reads=[Read("u01", 1.5, 2.5, 10, 1.001), Read("u01", 4, 5, 11, 1.002)])


def test_stale_reads_are_found():
    assert "reverted" in find_violations(FIRST, reads=[Read("u01", 2, 3, 0, 1.0)])
    assert "lost acknowledgement" in find_violations(FIRST, MODBUS, reads=[Read("u01", 4, 5, 10, 1.001)])
    assert "unrequested" in find_violations(FIRST, reads=[Read("u01", 4, 5, 11, 1.003)])


def test_acknowledgement_of_an_earlier_run_is_found():
    late = Attempt("c", "u01", 1.003, "gateway2", 2, 3, "acknowledged", version=9)
    assert "version_not_newer" in find_violations(FIRST, late)


def test_two_runs_that_serve_different_units_at_once_are_found():
    later_run = Attempt("c", "u02", 1.003, "gateway2", 2, 3, "acknowledged", version=32_000)
    members = {"run_durations_ms": {0: 100, 1000: 100}}
    assert not find_violations(FIRST, later_run, **members)
    assert "after a later run" in find_violations(replace(FIRST, sent_time=4, replied_time=5), later_run, **members)


def test_missing_records_are_found():
    records = {index: {"node": f"u01.s{index}", "state": "lost", "trigger_unix_ms": 1050} for index in range(1, 7)}
    members = {"triggers": [Trigger("u01", 50)], "run_durations_ms": {1000: 60}, "final_records": records}
    assert not find_violations(**members)
    assert "no longer complete" in find_violations(complete_names={1}, **members)
    records[6]["state"] = "triggered"
    assert "outcomes only for" in find_violations(**members)


def test_lost_record_needs_the_end_of_its_run():
    records = {"u01_s1_1050": {"node": "u01.s1", "state": "lost", "trigger_unix_ms": 1050}}
    members = {"final_records": records, "post_trigger_ms": 100}
    assert not find_violations(run_durations_ms={0: 900, 1000: 830, 9000: 5000}, **members)
    assert "continued for 781 ms" in find_violations(run_durations_ms={1000: 831}, **members)


def test_older_displayed_setpoint_is_found_after_five_cycles():
    attempts = [replace(FIRST, replied_us=10_000)]
    for time_us, expected_count in ((15_000, 0), (16_000, 1)):
        displayed = [DisplayedSetpoint("u01", "HTTP", time_us, FIRST.version - 1)]
        assert len(list(check_displayed_setpoints(attempts, displayed))) == expected_count
