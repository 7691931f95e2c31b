"""A study passes because its dump moment follows the burst of records. --control puts the failures into the burst."""

from harness.check import IS_CONTROL, run_check
from harness.commands import run_command, run_scenario

SCENARIO = """
duration_ms = 3500
plant.unit_count = 2
network.priority_queues = false
link."b.hall/up".rate_mbit_s = 250

[[event]]
at_ms = 1000
type = "trigger_record"
target = "u*"
"""
TRUNK_FAILURE = 'event.add={at_ms=1010,type="link_down",target="a.hall/up",duration_ms=300}'


def check_bug(directory):
    options = ["--at-ms", "1010"] if IS_CONTROL else []
    _, _, study = run_command(directory, "study", SCENARIO, "contingency", "contingency.json", *options)
    _, _, report = run_scenario(directory, "run", SCENARIO, "--set", TRUNK_FAILURE)
    if report["verdict"] != "fail":
        raise RuntimeError(f"the trunk's failure in the burst has the verdict {report['verdict']}")
    moments = sorted({(case["moment"], case["at_ms"]) for case in study["cases"]})
    return study["verdict"] == "pass", (
        f"study: {study['verdict']} for {study['case_count']} cases at {moments}; the same failure of a.hall/up at "
        f"1010 ms: fail, with {report['metrics']['missed_cycle_count']} missed cycles"
    )


if __name__ == "__main__":
    run_check(check_bug)
