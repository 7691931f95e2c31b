"""A fault that could explain a late message does not excuse a link that is too slow without it."""

import pytest

from background import read_report
from program import run_peerex, write_scenario


@pytest.mark.parametrize("node, setting, fault", [
    ("u01.s1", "delay_us = 400", 'type = "babble", traffic_class = "record", rate_mbit_s = 0.05'),
    ("u01.c2", "delay_us = 650", 'type = "babble", rate_mbit_s = 10'),
    ("u01.s1", "rate_mbit_s = 1", 'type = "babble", rate_mbit_s = 0.01'),
    ("u01.s1", "delay_us = 400", 'type = "slow", delay_us = 100'),
    ("u01.b3", "rate_mbit_s = 10", 'type = "babble", rate_mbit_s = 0.05'),
    ("u01.s1", "rate_mbit_s = 2", 'type = "babble", rate_mbit_s = 0.05'),
    ("u01.s1", "rate_mbit_s = 2", 'type = "babble", rate_mbit_s = 2'),
    ("u01.s1", "rate_mbit_s = 2", 'type = "clock_error", offset_us = 300'),
    ("u01.b3", "rate_mbit_s = 10", 'type = "pause", duration_ms = 95, repeat_count = 10, repeat_interval_ms = 100')])
def test_link_that_is_late_without_the_fault_fails(node, setting, fault):
    scenario = write_scenario(f"""duration_ms = 1000
        plant.unit_count = 1
        link."{node}/?".{setting}
        event = [{{at_ms = 0, target = "{node}", {fault}}}]""")
    run_peerex("run", scenario, "--output", "run", "--runtime", "inprocess", expected_status=1)
    assert read_report("run")["promises"]["deadline"]["verdict"] == "fail"


@pytest.mark.parametrize("fault", ['type = "link_down"', 'type = "link_noise", loss_ratio = 0.3'])
def test_babble_does_not_excuse_a_late_link_on_the_only_working_lan(fault):
    scenario = write_scenario(f"""duration_ms = 1000
        plant.unit_count = 1
        link."u01.s1/a".delay_us = 400
        event = [{{at_ms = 0, target = "u01.s1", type = "babble", rate_mbit_s = 0.05}},
                 {{at_ms = 0, target = "u01.s1/b", {fault}}}]""")
    run_peerex("run", scenario, "--output", "run", "--runtime", "inprocess", expected_status=1)
    assert read_report("run")["promises"]["deadline"]["verdict"] == "fail"
