"""Recomputes the raw figures of the page to sign from the tables of `peerex export`."""

import csv
import html
import itertools
import json
import math
import re
import shlex
from pathlib import Path

import pytest
from background import read_report
from program import run_peerex, write_scenario

PLANT = "plant = {unit_count = 2, sensors_per_unit = 3, bridges_per_unit = 2}\n"
EVENTS = """duration_ms = 3000
    event = [{at_ms = 50.2, type = "isolate", target = "u01.b1", duration_ms = 30},
             {at_ms = 300, type = "crash", target = "u02.c1", duration_ms = 50},
             {at_ms = 400, type = "trigger_record", target = "u01"},
             {at_ms = 500, type = "crash", target = "u01.s2", duration_ms = 50},
             {at_ms = 900, type = "setpoint", target = "u02", value_pu = 1.02}]
"""
LATE_LINKS = 'link."?.hall/up".delay_us = 450\n'
# The largest rounding error of each promise's figure on the page.
TOLERANCES = {"deadline": 0.051, "voltage": 0.0051}


def export_table(directory, table):
    return list(csv.DictReader(run_peerex("export", directory, table).stdout.splitlines()))


def group_rows(rows, key):
    groups = {}
    for row in rows:
        groups.setdefault(row[key], []).append(row)
    return groups


def count_missed_cycles(firings):
    applied_cycles = [int(row["cycle"]) for row in firings if row["held"] == "0"]
    bounds = [-1, *applied_cycles, int(firings[-1]["cycle"]) + 1]
    return max(later - earlier - 1 for earlier, later in itertools.pairwise(bounds))


def compute_voltage_error_pct(machine_rows, firings, setpoints):
    """The setpoint in force is the newest that a bridge of the unit has applied."""
    changes = [(min((float(firing["time_us"]) for firing in firings if firing["setpoint_version"] == row["version"])),
                float(row["value_pu"])) for row in setpoints if row["result"] == "acknowledged"]
    errors = []
    for row in machine_rows:
        setpoint_pu = [1, *(value_pu for time_us, value_pu in changes if time_us <= float(row["time_us"]))][-1]
        errors.append(100 * abs(float(row["voltage_pu"]) / setpoint_pu - 1))
    return max(errors)


def count_rejoin_cycles(fault_end, steps):
    end_us = float(fault_end["time_us"])
    return next((math.ceil((float(row["time_us"]) - end_us) / 1000) for row in steps
                 if row["node"] == fault_end["target"] and row["state"] == "driving"
                 and float(row["time_us"]) >= end_us), 0)


def count_apply_cycles(setpoint, steps):
    return len({row["cycle"] for row in steps
                if row["node"].startswith(setpoint["unit"]) and row["state"] == "driving"
                and float(row["time_us"]) > float(setpoint["replied_us"])
                and int(row["setpoint_version"]) < int(setpoint["version"])})


def count_false_deaths(alarms, events):
    faulty_nodes = {row["target"] for row in events}
    return sum(row["alarm"] == "node_dead" and row["active"] == "1"
               and not {row["subject"], row["observer"]} & faulty_nodes for row in alarms)


def compute_figures(directory):
    deliveries, firings, machines, setpoints, steps, records, alarms, events = (
        export_table(directory, table) for table in
        ("deliveries", "bridges", "machines", "setpoints", "controllers", "records", "alarms", "events"))
    return {
        "deadline": max(float(row["max_latency_us"]) for row in deliveries if row["max_latency_us"]),
        "freshness": max(map(count_missed_cycles, group_rows(firings, "node").values())),
        "voltage": max(compute_voltage_error_pct(rows, [row for row in firings if row["node"].startswith(unit)],
                                                 group_rows(setpoints, "unit").get(unit, []))
                       for unit, rows in group_rows(machines, "unit").items()),
        "order": max((int(row["cycle"]) - int(row["sample_cycle"]) for row in firings if row["held"] == "0"),
                     default=0),
        "setpoint": max((count_apply_cycles(row, steps) for row in setpoints if row["result"] == "acknowledged"),
                        default=0),
        "rejoin": max((count_rejoin_cycles(row, steps) for row in events if row["active"] == "0"), default=0),
        "records": sum(row["state"] == "lost" for row in records),
        "liveness": count_false_deaths(alarms, events)}


def read_figures(path):
    """Returns each promise's raw figure and the name of its run, unless the promise was not exercised."""
    page = Path(path).read_text().partition("</section>")[0]
    rows = [[html.unescape(cell) for cell in re.findall(r"<td[^>]*>(.*?)</td>", row)] for row in page.split("<tr>")]
    matches = {row[0]: re.fullmatch(r"\D*([\d.]+)[^(]*(?:\((.*)\))?", row[3]) for row in rows if len(row) == 5}
    return {promise: (float(match[1]), match[2]) for promise, match in matches.items() if match}


@pytest.mark.parametrize("settings, expected_status", [("", 0), (LATE_LINKS, 1)], ids=["pass", "fail"])
def test_figures_of_a_run_follow_from_its_exports(settings, expected_status):
    run_peerex("run", write_scenario(PLANT + settings + EVENTS), "--runtime", "inprocess", "--jobs", 2, "--output",
               "run", expected_status=expected_status)
    figures, expected = read_figures("run/report.html"), compute_figures("run")
    verdicts = {name: result["verdict"] for name, result in read_report("run")["promises"].items()}
    assert figures.keys() == {name for name, verdict in verdicts.items() if verdict != "not_exercised"}
    for promise, (value, _) in figures.items():
        assert value == pytest.approx(expected[promise], abs=TOLERANCES.get(promise, 0)), promise


@pytest.mark.parametrize("settings, expected_status", [("", 0), ('link."b.hall/up".delay_us = 450', 1)],
                         ids=["pass", "fail"])
def test_figures_of_a_study_are_its_worst_and_follow_from_the_exports_of_their_cases(settings, expected_status):
    run_peerex("contingency", write_scenario(f"duration_ms = 100\n{PLANT}{settings}"), "--extended", "--at-ms", 50,
               "--failure-ms", 40, "--jobs", 2, "--output", "study", expected_status=expected_status)
    cases = json.loads(Path("study/contingency.json").read_text())["cases"]
    figures = read_figures("study/contingency.html")
    for promise, metric in [("deadline", "max_raw_control_latency_us"), ("freshness", "max_raw_miss_run"),
                            ("voltage", "max_voltage_error_pct"), ("rejoin", "max_rejoin_cycles")]:
        worst = max(cases, key=lambda case: case["metrics"][metric])
        arguments = shlex.split(worst["command"])[1:-1]
        run_peerex(*arguments, promise, "--runtime", "inprocess", "--jobs", 2,
                   expected_status=int(worst["verdict"] != "pass"))
        assert figures[promise][0] == pytest.approx(compute_figures(promise)[promise], abs=TOLERANCES.get(promise, 0))
