"""The run, cascade, commissioning and campaign reports, in a browser and on paper."""

import base64
import json
import re
import subprocess
from datetime import datetime, timedelta, timezone
from pathlib import Path

import pytest
from browser import open_console
from program import run_peerex, write_scenario

INPROCESS = ("--runtime", "inprocess", "--jobs", 1)
TERMS = ["deadline", "freshness", "voltage", "order", "setpoint", "rejoin", "records", "liveness", "premise", "twin"]
SCENARIO = """
duration_ms = 1500
plant.unit_count = 2
regulator.droop_pu = 0.013
event = [
  { at_ms = 100, type = "link_noise", loss_ratio = 0.25, duration_ms = 50, target = [
      "u01.b1/a", "u01.b2/a", "u01.b3/a", "u01.b4/a", "u01.b5/a"] },
  { at_ms = 200.5, type = "setpoint", target = "u02", value_pu = 1.0007, request_id = "<b>first</b>" },
  { at_ms = 300, type = "crash", target = "u02.c3", disk = "empty" },
]
"""
PAPER_WIDTH_IN = 8.27
MARGIN_IN = 12 / 25.4
PIXELS_PER_IN = 96
SHORT_SCENARIO = "duration_ms = 400\nplant.unit_count = 1"
DELAY_KEY = "network.unit_uplink_delay_us"


def read_json(path):
    return json.loads(Path(path).read_text())


def open_report(path):
    return open_console(Path(path).resolve().as_uri())


def read_rows(page):
    return [row.split("\t") for row in page.read_texts("tbody tr")]


def read_limits(page):
    """Returns the values of each chart's limit lines, by the chart's title and the line's name."""
    return page.driver.execute_script("""
        return Object.fromEntries([...document.querySelectorAll("figure")].map((figure) => [
          figure.querySelector("figcaption").textContent,
          Object.fromEntries(JSON.parse(figure.querySelector("script").textContent).series
            .filter((series) => series.isLimit).map((series) => [series.name, series.values]))]))""")


def assert_context(page, scenario, setting):
    text = page.read_texts("main")[0]
    version = run_peerex("--version").stdout.strip()
    match = re.search(rf"Scenario: {re.escape(str(scenario))}.*Started on (.*) UTC with {version}\.", text)
    assert match, text
    started = datetime.fromisoformat(match[1]).replace(tzinfo=timezone.utc)
    assert timedelta(0) <= datetime.now(timezone.utc) - started < timedelta(hours=1)
    assert setting in re.split("[\n\t]", text)
    meanings = dict(zip(page.read_texts("dt"), page.read_texts("dd")))
    assert all(len(meanings[term]) > 40 for term in TERMS)


def convert_pdf(pdf, *command):
    return subprocess.run(command, input=pdf, capture_output=True, check=True).stdout


def find_limit_line_ends_in(pdf):
    """Returns the right end of each pixel row that is red for a third of its length, as only a limit line is."""
    images = convert_pdf(pdf, "pdftoppm", "-r", str(PIXELS_PER_IN), "-")
    ends_in = []
    while header := re.match(rb"P6\s(\d+) (\d+)\s255\s", images):
        row_size, row_count = 3 * int(header[1]), int(header[2])
        pixels, images = images[header.end():], images[header.end() + row_size * row_count:]
        for row in (pixels[index * row_size:(index + 1) * row_size] for index in range(row_count)):
            columns = [index for index, (red, green) in enumerate(zip(row[::3], row[1::3])) if red - green > 45]
            if len(columns) > row_size / 9:
                ends_in.append(columns[-1] / PIXELS_PER_IN)
    return ends_in


def assert_printed_whole(page):
    """Each word of each table reaches the paper, and the charts are drawn and end before the margin."""
    options = {"paperWidth": PAPER_WIDTH_IN, "paperHeight": 11.69}
    pdf = base64.b64decode(page.driver.execute_cdp_cmd("Page.printToPDF", options)["data"])
    printed = "".join(convert_pdf(pdf, "pdftotext", "-raw", "-", "-").decode().split())
    cells = page.read_texts(":is(td, th):not(details:not([open]) *)")
    assert cells and [word for cell in cells for word in cell.split() if word not in printed] == []
    if read_limits(page):
        ends_in = find_limit_line_ends_in(pdf)
        assert ends_in and max(ends_in) < PAPER_WIDTH_IN - MARGIN_IN - 0.1


def test_run_report_explains_itself():
    scenario = write_scenario(SCENARIO)
    run_peerex("run", scenario, "--output", "run", *INPROCESS)
    html = Path("run/report.html").read_text()
    with open_report("run/report.html") as page:
        assert_context(page, scenario, "droop_pu = 0.013")
        events = {row[2]: row for row in read_rows(page) if row[0] in ("100", "200.5", "300")}
        assert events["link_noise"][1:4] == ["150", "link_noise", "u01.b1/a, u01.b2/a, u01.b3/a, u01.b4/a, u01.b5/a"]
        assert "loss_ratio = 0.25" in events["link_noise"][4]
        assert "value_pu = 1.0007" in events["setpoint"][4] and "<b>first</b>" in events["setpoint"][4]
        assert events["crash"] == ["300", "end of run", "crash", "u02.c3", 'disk = "empty"']
        limits = read_limits(page)
        assert set(limits["Worst control latency (deadline 400 us)"]["deadline"]) == {400}
        assert set(limits["Load of port a.hall>a.room"]["link rate"]) == {1000}
        assert ["Missed cycles", "0", "", ""] in read_rows(page)
        assert not re.findall(r"\w+_(?:us|pct|count|cycles)\b", " ".join(page.read_texts("th, td:first-child")))
        assert_printed_whole(page)
    run_peerex("check", "run")
    assert Path("run/report.html").read_text() == html


@pytest.mark.parametrize("deleted_file", ["manifest.json", "details.json"])
def test_report_without_a_verdict_names_its_scenario_and_date(deleted_file):
    scenario = write_scenario(SCENARIO)
    run_peerex("run", scenario, "--output", "run", *INPROCESS)
    Path("run/history", deleted_file).unlink()
    run_peerex("check", "run", expected_status=3)
    with open_report("run/report.html") as page:
        assert "NO_VERDICT" in page.read_texts(".banner")[0]
        assert_context(page, scenario, "droop_pu = 0.013")


def test_report_of_many_breaches_prints_on_few_sheets_with_whole_numbers():
    scenario = write_scenario("""
        duration_ms = 1200
        plant.unit_count = 8
        network = { link_rate_mbit_s = 60, priority_queues = false, shaping = false }""")
    run_peerex("run", scenario, "--output", "run", *INPROCESS, expected_status=1)
    with open_report("run/report.html") as page:
        assert any(re.fullmatch(r"\d+ more violations", text) for text in page.read_texts("summary"))
        pdf = base64.b64decode(page.driver.execute_cdp_cmd("Page.printToPDF", {"paperWidth": PAPER_WIDTH_IN})["data"])
    text = convert_pdf(pdf, "pdftotext", "-raw", "-", "-").decode()
    assert text.count("\f") <= 12
    assert "Waited behind" in text and not re.search(r"\d\.\n\d\n", text)


def test_voltage_crosses_the_drawn_limits_only_in_a_violation():
    scenario = write_scenario("""
        duration_ms = 4000
        plant.unit_count = 1
        regulator.droop_pu = 0.05
        event = [{ at_ms = 300, type = "grid_voltage", value_pu = 0.97, duration_ms = 50 },
                 { at_ms = 2000, type = "sensor_fault", target = "u01.s*", mode = "gain", gain = 0.982 }]""")
    run_peerex("run", scenario, "--output", "run", *INPROCESS, expected_status=1)
    violations = json.loads(Path("run/report.json").read_text())["promises"]["voltage"]["violations"]
    start_ms = min(violation["start_us"] for violation in violations if violation["clause"] == "out_of_band") / 1000
    with open_report("run/report.html") as page:
        chart = json.loads(page.find_element("main > figure script").get_attribute("textContent"))
    voltages, _, _, lows, highs = (series["values"] for series in chart["series"])
    assert (lows[0], highs[0]) == pytest.approx((voltages[0] - 0.01, voltages[0] + 0.01), abs=1e-3)
    assert max(high - low for low, high in zip(lows, highs)) > 0.04
    crossing_ms = next(time_ms for time_ms, voltage, low, high in zip(chart["xValues"], voltages, lows, highs)
                       if not low <= voltage <= high)
    # The chart has two points in every 10 ms.
    assert crossing_ms == pytest.approx(start_ms, abs=10)


def test_cascade_report_explains_itself():
    scenario = write_scenario("""
        duration_ms = 300
        plant = { station_count = 2, unit_count = 1 }
        event = [{ at_ms = 100, type = "slow", target = "s2.u01.c1", delay_us = 12, duration_ms = 20 }]""")
    run_peerex("run", scenario, "--output", "run", *INPROCESS)
    with open_report("run/report.html") as page:
        assert_context(page, scenario, "station_count = 2")
        assert [row[:4] for row in read_rows(page) if "delay_us = 12" in row[-1]] == [
            ["100", "120", "slow", "s2.u01.c1"]]
        assert_printed_whole(page)


def test_commissioning_report_names_its_failures_in_words():
    scenario = write_scenario("plant.unit_count = 1\nregulator = { kpr = 1, pss_enabled = false }")
    procedures = [f"--procedure={name}" for name in ("no_load_step", "steady_state", "stabiliser_local_mode")]
    run_peerex("commission", scenario, "--output", "out", *procedures, expected_status=1)
    with open_report("out/commission.html") as page:
        assert_context(page, scenario, "kpr = 1")
        page.wait_for_text(".banner", "Failed: No-load step.", "Disabled, so not tested: Stabiliser, local mode.")
        page.wait_for_text("tr", "No-load step", "FAIL", "Overshoot (%) is", "must be at most 15")
        assert [text for text in page.read_texts("h2, td:first-child, figcaption, .legend") if "_" in text] == []
        assert round(read_limits(page)["Terminal voltage (pu)"]["overshoot limit"][0], 3) == 1.065
        assert_printed_whole(page)


def test_campaign_report_links_its_failures():
    run_peerex("campaign", "--runs", 2, "--jobs", 2, "--output", "out", "--set", "network.unit_uplink_delay_us=500",
               "--set", "duration_ms=400", expected_status=1)
    with open_report("out/campaign.html") as page:
        assert_context(page, "no file", "network.unit_uplink_delay_us=500")
        page.wait_for_text(".banner", "FAIL", "2 of 2 runs failed")
        links = page.read_texts("td a")
        assert len(links) == 2 and all(Path("out", link).exists() for link in links)
        assert_printed_whole(page)


def test_options_of_a_campaign_report_repeat_its_failures():
    scenario = write_scenario(f"plant.unit_count = 1\n{DELAY_KEY} = 500")
    run_peerex("campaign", scenario, "--runs", 1, "--set", "duration_ms=300", "--output", "out", expected_status=1)
    with open_report("out/campaign.html") as page:
        rows = [text.split("\t") for text in page.read_texts("h2 + p + .table tbody tr")]
        assert "unit_uplink_delay_us = 500" in page.read_texts("pre")[0]
    assert ["--runs", "1"] in rows
    arguments = [word for name, value in rows for word in ([name, value] if name.startswith("--") else [value])]
    run_peerex("campaign", *arguments, "--output", "repeated", expected_status=1)


def test_campaign_report_names_its_undecided_runs():
    run_peerex("campaign", write_scenario("plant.unit_count = 2"), "--runs", 1, "--output", "out")
    assert any(key.endswith(".undecided") for key in read_json("out/campaign.json")["coverage"]["machines"])
    with open_report("out/campaign.html") as page:
        assert any("undecided" in text for text in page.read_texts("p, tr"))
        [verdict] = read_json("out/campaign.json")["coverage"]["verdicts"]
        assert ["Verdicts", f"{verdict} 1"] in read_rows(page)
        [banner] = page.read_texts(".banner")
        assert banner.startswith("NO FAILURE") and f"{verdict} 1" in banner
        page.wait_for_text("h2", "Checksums")
        assert not any("_" in text for text in page.read_texts("h2 + .table td, .table + .table td"))


def test_sweep_report_has_the_events_and_shades_only_the_values_that_ran():
    scenario = write_scenario(SHORT_SCENARIO + '\nevent = [{ at_ms = 77, type = "pause", target = "u01.c3" }]')
    run_peerex("sweep", scenario, "--vary", f"{DELAY_KEY}=1,500,900", "--output", "out", expected_status=1)
    with open_report("out/sweep.html") as page:
        assert ["77", "end of run", "pause", "u01.c3"] in [row[:4] for row in read_rows(page)]
        page.wait_for_text("p", "Coverage: 3 of 3 points")
        chart = json.loads(page.driver.execute_script("return document.querySelector('figure script').textContent"))
    assert [(round(band["start"], -1), round(band["end"], -1)) for band in chart["bands"]] == [(500, 500), (900, 900)]


def test_commissioning_summary_agrees_with_the_report_of_its_run():
    scenario = write_scenario("plant.unit_count = 1\nregulator = { kpr = 2, pss_enabled = false }")
    run_peerex("commission", scenario, "--procedure", "over_excitation_limiter", "--output", "out")
    verdict = read_json("out/runs/over_excitation_limiter/report.json")["verdict"]
    with open_report("out/commission.html") as page:
        assert ["Over-excitation limiter", "pass"] in [row[:2] for row in read_rows(page)]
        text = " ".join(page.read_texts("p"))
    assert verdict != "fail" or "It must also keep the promises at the end of this report." not in text
    assert verdict != "pass" and f"runs/over_excitation_limiter says {verdict} for voltage" in text


def test_printed_sweep_of_four_keys_has_all_promises():
    variations = [f"{DELAY_KEY}=1,2", "network.link_rate_mbit_s=900,1000",
                  "unit.u01.regulator.limiters_enabled=true,false", "unit.u01.generator.rated_voltage_kv=13.8,15"]
    run_peerex("sweep", write_scenario(SHORT_SCENARIO), *(f"--vary={text}" for text in variations), "--output", "out")
    with open_report("out/sweep.html") as page:
        # The legend and the glossary name the promises too.
        page.driver.execute_script("document.querySelectorAll('main > :not(.table)').forEach((node) => node.remove())")
        assert set(TERMS[:8]) <= set(page.read_texts("th"))
        options = {"paperWidth": PAPER_WIDTH_IN, "paperHeight": 11.69}
        pdf = base64.b64decode(page.driver.execute_cdp_cmd("Page.printToPDF", options)["data"])
    printed_text = "".join(convert_pdf(pdf, "pdftotext", "-raw", "-", "-").decode().split())
    assert [promise for promise in TERMS[:8] if promise not in printed_text] == []


def test_bisection_report_lists_warnings_by_value():
    run_peerex("sweep", write_scenario(SHORT_SCENARIO), "--bisect", f"{DELAY_KEY}=0:1000", "--output", "out",
               expected_status=1)
    values = {point["values"][DELAY_KEY] for point in read_json("out/sweep.json")["points"]}
    with open_report("out/sweep.html") as page:
        [text] = [text for text in page.read_texts("p") if "with a warning" in text]
    assert set(map(int, re.findall(r"\d+", text.partition(". At ")[0]))) <= values


def test_run_report_charts_the_load_of_a_saturated_trunk():
    scenario = write_scenario("""
        duration_ms = 1500
        plant.unit_count = 4
        network = { priority_queues = false, shaping = false }
        link."?.hall/up".rate_mbit_s = 100
        event = [{ at_ms = 1000, type = "grid_fault", reactance_pu = 0.1, duration_ms = 100 }]""")
    result = run_peerex("run", scenario, "--output", "run", *INPROCESS, expected_status=1)
    assert "at port a.hall>a.room" in result.stdout
    with open_report("run/report.html") as page:
        assert "Load of port a.hall>a.room" in page.read_texts("figcaption:not(details *)")


def test_latency_chart_marks_lost_messages():
    scenario = write_scenario(SHORT_SCENARIO + """
        event = [{ at_ms = 100, type = "link_down", target = ["u01.b1/a", "u01.b1/b"], duration_ms = 100 }]""")
    run_peerex("run", scenario, "--output", "run", *INPROCESS, expected_status=1)
    with open_report("run/report.html") as page:
        figures = page.driver.execute_script("return [...document.querySelectorAll('main > figure')]")
        [figure] = [figure for figure in figures if figure.text.startswith("Worst control latency")]
        chart = json.loads(figure.find_element("css selector", "script").get_attribute("textContent"))
    assert chart["bands"] or any("lost" in series["name"].lower() for series in chart["series"])
