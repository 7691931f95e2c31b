"""The page that an auditor signs, in the reports of a run and of a cascade."""

import html
import re
import subprocess
from pathlib import Path

from background import read_report
from program import PROGRAM, run_peerex, write_scenario

BRIDGE_CUT = '{at_ms = 50.2, type = "isolate", target = "u01.b1", duration_ms = 30}'


def read_first_page(text, expected_status=0):
    """Runs the scenario, and returns the summary and the cells of each row of the first page."""
    result = run_peerex("run", write_scenario(text), "--output", "run", "--runtime", "inprocess", "--jobs", 2,
                        expected_status=expected_status)
    page = Path("run/report.html").read_text().partition("</section>")[0]
    rows = [[html.unescape(cell) for cell in re.findall(r"<td[^>]*>(.*?)</td>", row)] for row in page.split("<tr>")]
    return result.stdout, page, {row[0]: row[1:] for row in rows if row}


def compute_checksum(path):
    return subprocess.run(["xxh128sum", path], capture_output=True, text=True, check=True).stdout.split()[0]


def test_first_page_has_margins_checksums_and_only_the_exceptions_that_were_used():
    _, page, rows = read_first_page(f"duration_ms = 1200\nplant.unit_count = 1\nevent = [{BRIDGE_CUT}]")
    latency_us = read_report("run")["metrics"]["max_control_latency_us"]
    assert rows["deadline"][1:3] == ["pass", f"{latency_us:.1f} µs"]
    assert rows["deadline"][3].startswith(f"{100 - latency_us / 4:.1f}%")
    assert rows["Cycles missed by a unit's one faulty bridge"] == ["30"]
    assert rows["freshness"][2] == "30 missed in a row"
    assert "Records that were reported lost" not in rows
    assert f"Program</dt><dd>{compute_checksum(PROGRAM)}<" in page
    assert f"Input</dt><dd>{compute_checksum('run/replay.toml')}, of replay.toml" in page


def test_voltage_exception_is_the_largest_excused_excursion():
    _, _, rows = read_first_page("""duration_ms = 6000
        plant.unit_count = 1
        event = [{at_ms = 200, type = "grid_fault", reactance_pu = 0.1, duration_ms = 50}]""")
    [amount] = next(cells for name, cells in rows.items() if name.startswith("Voltage over 1%"))
    assert amount == f"{max(excursion['max_error_pct'] for excursion in read_report('run')['excursions']):.2f}%"


def test_study_names_its_trips_on_the_first_page():
    scenario = write_scenario("""duration_ms = 1000
        plant = {unit_count = 1, sensors_per_unit = 3, bridges_per_unit = 2}
        generator = {setpoint_pu = 1.05, overvoltage_trip_pu = 1.04, overvoltage_delay_s = 0.5}""")
    run_peerex("contingency", scenario, "--at-ms", 50, "--jobs", 2, "--output", "study", expected_status=1)
    page = Path("study/contingency.html").read_text().partition("</section>")[0]
    assert re.search(r"(\d+) of \1 cases: \1 fail. A machine trips, slips a pole or overspeeds in \1\.", page)


def test_cascade_names_the_station_and_the_port_of_a_breach():
    summary, page, rows = read_first_page("""duration_ms = 300
        plant = {unit_count = 1, station_count = 2}
        link."u01.s1/a".delay_us = 500
        event = [{at_ms = 50, type = "link_down", target = "s2.u01.s1/b"}]""", 1)
    assert "Coverage: 2 of 2 stations were run: 1 fail, 1 " in page
    assert rows["deadline"][1] == "1 fail, 1 pass"
    assert re.fullmatch(r"-\d.*\(s2\)", rows["deadline"][3])
    for text in summary, html.unescape(Path("run/report.html").read_text()):
        assert re.search(r"s2: +LAN A: .* at port u01.s1>a.u01", text)
