"""The hop-by-hop trace of late and lost control messages in the summary, report.json and report.html."""

import html
import json
from pathlib import Path

import pytest

from program import run_peerex, write_scenario

CONGESTED_TRUNK = """
    duration_ms = 400
    plant.unit_count = 4
    network.priority_queues = false
    link."?.hall/up".rate_mbit_s = 60
    event = [{ at_ms = 250, type = "trigger_record", target = "u*" }]"""


def run_scenario(text, *arguments, expected_status=1):
    """Returns the summary and the report."""
    result = run_peerex("run", write_scenario(text), "--output", "run", "--runtime", "inprocess", "--force",
                        *(arguments or ["--jobs", 1]), expected_status=expected_status)
    return result.stdout, json.loads(Path("run/report.json").read_text())


def get_critical_hop(path):
    [hop] = [hop for hop in path["hops"] if hop["port"] == path["critical_port"]]
    return hop


def sum_path_us(path):
    return path["sender_stack_us"] + sum(
        sum(hop["waited_behind_us"].values()) + hop["shaper_us"] + hop["transmission_us"] + hop["fixed_delay_us"]
        for hop in path["hops"])


def test_slowest_message_names_the_port_and_the_class_that_it_waited_behind():
    summary, report = run_scenario(CONGESTED_TRUNK)
    late, lost = report["worst_control_messages"]
    assert late["latency_us"] == report["metrics"]["max_control_latency_us"]
    assert late["publish_time_us"] == report["maxima"]["max_control_latency_us"]["time_us"]
    for name, path in late["lans"].items():
        ports = [hop["port"].split(">") for hop in path["hops"]]
        assert [late["sender"], *(port[1] for port in ports)] == [*(port[0] for port in ports), late["receiver"]]
        assert path["critical_port"] == f"{name}.hall>{name}.room"
        assert get_critical_hop(path)["waited_behind_us"]["record"] > 1000
        assert -0.01 <= path["latency_us"] - sum_path_us(path) < 20 * len(ports)
    assert lost["latency_us"] is None and lost["lans"]["a"]["loss_reason"] == "queue_full"
    assert report["changed_settings"] == ["plant.unit_count = 4", "network.priority_queues = false",
                                          'link."a.hall/up".rate_mbit_s = 60', 'link."b.hall/up".rate_mbit_s = 60']
    assert "control_traces" not in report

    for text in (summary, html.unescape(Path("run/report.html").read_text())):
        assert f"the sample from {late['sender']} to {late['receiver']}" in text
        assert "at port b.hall>b.room (link b.hall/up, 60 Mbit/s): it waited behind" in text
        assert "us of record frames" in text and "its queue was full" in text
        assert ", ".join(report["changed_settings"]) in text
    assert "Slowest control message" in run_peerex("check", "run", expected_status=1).stdout


def test_trace_does_not_depend_on_the_number_of_threads():
    expected_traces = run_scenario(CONGESTED_TRUNK)[1]["worst_control_messages"]
    assert run_scenario(CONGESTED_TRUNK, "--jobs", 4)[1]["worst_control_messages"] == expected_traces


def test_priority_queue_waits_behind_one_record_frame():
    _, report = run_scenario("""
        duration_ms = 400
        plant.unit_count = 1
        link."?.hall/up".rate_mbit_s = 25
        event = [{ at_ms = 250, type = "trigger_record", target = "u*" }]""")
    [late] = report["worst_control_messages"]
    assert 300 < get_critical_hop(late["lans"]["a"])["waited_behind_us"]["record"] <= 8 * 1542 / 25


@pytest.mark.parametrize("deadline_us, delay_us", [(400, 500), (100, 70)])
def test_long_link_is_named_although_the_other_lan_is_down(deadline_us, delay_us):
    summary, report = run_scenario(f"""
        duration_ms = 50
        plant.unit_count = 1
        timing.deadline_us = {deadline_us}
        link."u01.b3/b".delay_us = {delay_us}
        event = [{{ at_ms = 20, type = "link_down", target = "a.hall/up" }}]""")
    [late] = report["worst_control_messages"]
    assert (late["topic"], late["receiver"]) == ("command", "u01.b3")
    assert "LAN A: lost at port a.room>a.hall (link a.hall/up, 1000 Mbit/s): the link was down" in summary
    assert f"port b.u01>u01.b3 (link u01.b3/b, 1000 Mbit/s): the link and its receiver have a fixed delay of " \
           f"{delay_us + 10}.0 us" in summary


def test_messages_that_are_not_owed_are_not_shown():
    faults = """{ at_ms = 10, duration_ms = 50, type = "babble", target = "u01.s1", traffic_class = "control", \
rate_mbit_s = 1000 }, { at_ms = 10, duration_ms = 20, type = "crash", target = "u02.c1" }"""
    summary, report = run_scenario(f"duration_ms = 100\nplant.unit_count = 2\nevent = [{faults}]", expected_status=0)
    assert "worst_control_messages" not in report and "control message" not in summary

    _, report = run_scenario(f"""
        duration_ms = 100
        plant.unit_count = 2
        link."u02.b3/?".delay_us = 380
        event = [{faults}]""")
    assert [trace["receiver"] for trace in report["worst_control_messages"]] == ["u02.b3"]
