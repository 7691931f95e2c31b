"""Open bugs of the HTML reports. Each test asserts the correct behaviour, and is expected to fail."""

import base64
import json
import re
from pathlib import Path

import pytest

from program import run_peerex, write_scenario
from test_report_pages import INPROCESS, PAPER_WIDTH_IN, TERMS, convert_pdf, open_report, read_rows

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(strict=False, reason="known issue")]

SHORT_SCENARIO = "duration_ms = 400\nplant.unit_count = 1"
DELAY_KEY = "network.unit_uplink_delay_us"


def read_json(path):
    return json.loads(Path(path).read_text())


def test_options_of_a_campaign_report_repeat_its_failures():
    scenario = write_scenario(f"plant.unit_count = 1\n{DELAY_KEY} = 500")
    run_peerex("campaign", scenario, "--runs", 1, "--set", "duration_ms=300", "--output", "out", expected_status=1)
    with open_report("out/campaign.html") as page:
        rows = [text.split("\t") for text in page.read_texts("h2 + p + .table tbody tr")]
    assert ["--runs", "1"] in rows
    arguments = [word for name, value in rows for word in ([name, value] if name.startswith("--") else [value])]
    run_peerex("campaign", *arguments, "--output", "repeated", expected_status=1)


def test_campaign_report_names_its_undecided_runs():
    run_peerex("campaign", write_scenario("plant.unit_count = 2"), "--runs", 1, "--output", "out")
    assert any(key.endswith(".undecided") for key in read_json("out/campaign.json")["coverage"]["machines"])
    with open_report("out/campaign.html") as page:
        assert any("undecided" in text for text in page.read_texts("p, tr"))


def test_commissioning_summary_agrees_with_the_report_of_its_run():
    scenario = write_scenario("plant.unit_count = 1\nregulator = { kpr = 2, pss_enabled = false }")
    run_peerex("commission", scenario, "--procedure", "over_excitation_limiter", "--output", "out")
    verdict = read_json("out/runs/over_excitation_limiter/report.json")["verdict"]
    with open_report("out/commission.html") as page:
        assert ["Over-excitation limiter", "pass"] in [row[:2] for row in read_rows(page)]
        text = " ".join(page.read_texts("p"))
    assert verdict != "fail" or "It must also keep the promises at the end of this report." not in text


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
