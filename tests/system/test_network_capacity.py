"""`peerex analyze` on the classes below control: what it accepts must start cold, take setpoints and pass a dump."""

import json
import math
import os
import random
import subprocess
from pathlib import Path

import pytest

from program import MISSION, PROGRAM, run_peerex, write_scenario

TRUNK = 'link."?.hall/up".rate_mbit_s'


def analyze_plant(lines):
    scenario = write_scenario("\n".join(["duration_ms = 1", *lines]))
    result = subprocess.run([PROGRAM, "analyze", scenario, "--json"], capture_output=True, text=True)
    assert result.returncode in (0, 1), result.stderr
    analysis = json.loads(result.stdout)
    assert analysis["accepted"] == (result.returncode == 0) == (result.stderr == "")
    return analysis


@pytest.mark.parametrize("rate_mbit_s, causes", [
    (240, ["declared dead", "a cold start can fail", "the dump does not fit"]),
    (300, ["the dump does not fit"]),
    (330, ["the dump does not fit"]),
    (365, ["the dump does not fit"])])
def test_thin_trunk_is_refused_with_its_link_and_cause(rate_mbit_s, causes):
    scenario = write_scenario(f"duration_ms = 1\n{TRUNK} = {rate_mbit_s}")
    output = run_peerex("analyze", scenario, expected_status=1).stdout
    lines = output[output.index("Single points of failure with both LANs"):].splitlines()[2:]
    assert len(lines) == 2 * 2 * len(causes)
    for index, cause in enumerate(2 * causes):
        lan = "ab"[index // len(causes)]
        assert cause in lines[2 * index]
        assert f"link {lan}.hall/up ({lan}.hall>{lan}.room, {rate_mbit_s} Mbit/s" in lines[2 * index + 1]
        assert "control takes 2" in lines[2 * index + 1]


@pytest.mark.parametrize("override", [f"{TRUNK}=450", "network.field_link_rate_mbit_s=100", "plant.unit_count=50",
                                      "network.topology=unit-cells", "timing.stagger=false", "network.shaping=false"])
def test_variants_with_enough_capacity_are_accepted(override):
    assert "a cold start and the dump" in run_peerex("analyze", MISSION, "--set", override).stdout


@pytest.mark.parametrize("unit_count, trunk_mbit_s, dump_mbit_s", [
    (60, 1000, 600), (75, 1000, 100), (50, 1000, 40), (40, 400, 40), (40, 350, 80)])
def test_dump_whose_bursts_the_credits_spread_is_accepted(unit_count, trunk_mbit_s, dump_mbit_s):
    assert analyze_plant([f"plant.unit_count = {unit_count}", f"{TRUNK} = {trunk_mbit_s}",
                          f"recorder.dump_rate_mbit_s = {dump_mbit_s}"])["accepted"]


@pytest.mark.parametrize("line, task, port", [
    ('link."gateway2/b".rate_mbit_s = 10', "setpoints", "b.room>gateway2"),
    ('link."gateway2/b".delay_us = 20000', "setpoints", "gateway2"),
    ('link."archive1/b".rate_mbit_s = 2', "liveliness", "b.room>archive1"),
    ('link."archive1/b".rate_mbit_s = 20', "start_up", "b.room>archive1")])
def test_slow_link_of_a_service_is_named(line, task, port):
    lans = analyze_plant([line])["lans"]
    assert lans["a"]["tasks"][task]["within_limit"] and not lans["b"]["tasks"][task]["within_limit"]
    assert port in lans["b"]["tasks"][task]["port"]


@pytest.mark.parametrize("rate_mbit_s, is_within_limit", [(3, False), (5, True)])
def test_link_too_slow_for_the_polls_of_one_request_is_refused(rate_mbit_s, is_within_limit):
    lines = ["plant.unit_count = 1", "plant.gateway_count = 1", f'link."gateway1/?".rate_mbit_s = {rate_mbit_s}']
    assert analyze_plant(lines)["lans"]["a"]["tasks"]["setpoints"]["within_limit"] == is_within_limit


def test_dump_that_the_sensors_cannot_send_names_no_link():
    text = """
        duration_ms = 1
        plant.unit_count = 1
        network.max_payload_bytes = 512
        recorder = { sample_rate_hz = 32000, pre_trigger_ms = 20000 }"""
    assert "each sensor uploads only" in run_peerex("analyze", write_scenario(text), expected_status=1).stdout


def make_random_plant(generator, max_unit_count):
    """Returns the lines of a plant, its cycle in ms, its pre-trigger in ms, and a glob of links."""
    cycle_ms = generator.choice([1, 1, 1, 2])
    pre_trigger_ms = generator.randint(100, 1000)
    topology = generator.choice(["shared-trunk", "shared-trunk", "unit-cells"])
    values = {
        "plant.unit_count": generator.randint(1, max_unit_count),
        "plant.sensors_per_unit": generator.randint(3, 6),
        "plant.bridges_per_unit": generator.randint(4, 8),
        "plant.gateway_count": generator.randint(1, 2),
        "plant.archive_count": generator.randint(1, 2),
        "timing.cycle_us": 1000 * cycle_ms,
        "timing.deadline_us": 400 * cycle_ms,
        "timing.stagger": generator.random() < 0.8,
        "timing.background_poll_us": generator.choice([350, 875, 1875]),
        "discovery.scope": generator.choice(["unit", "plant"]),
        "network.topology": topology,
        "network.preemption": generator.random() < 0.7,
        "network.shaping": generator.random() < 0.85,
        "network.max_payload_bytes": generator.choice([1500, generator.randint(512, 1500)]),
        "network.queue_capacity_bytes": generator.choice([262144, 2 ** generator.randint(11, 21)]),
        "recorder.sample_rate_hz": generator.choice([12800, generator.randint(1000, 32000 // cycle_ms)]),
        "recorder.pre_trigger_ms": pre_trigger_ms,
        "recorder.post_trigger_ms": generator.randint(100, 2000),
        "recorder.dump_rate_mbit_s": generator.choice([600, generator.randint(50, 900)]),
    }
    globs = ["archive?/?", "gateway?/?", "?.u*/up", "u01.s?/?", "u01.c1/?", "*/*"]
    globs += ["?.hall/up", "?.hall/up", "?.hall/up", "?.rack?/up"] if topology == "shared-trunk" else []
    lines = [f"{key} = {json.dumps(value)}" for key, value in values.items()]
    return lines, cycle_ms, pre_trigger_ms, generator.choice(globs)


def find_slowest_accepted_plant(lines, glob):
    """Returns the plant with the lowest rate of the links, within 2%, that `analyze` accepts, or None."""
    low_mbit_s, high_mbit_s, accepted_lines = 1, 2000, None
    while high_mbit_s > 1.02 * low_mbit_s:
        rate_mbit_s = math.sqrt(low_mbit_s * high_mbit_s)
        candidate_lines = [*lines, f'link."{glob}".rate_mbit_s = {rate_mbit_s:.3f}']
        if analyze_plant(candidate_lines)["accepted"]:
            high_mbit_s, accepted_lines = rate_mbit_s, candidate_lines
        else:
            low_mbit_s = rate_mbit_s
    return accepted_lines


@pytest.mark.parametrize("seed", range(*map(int, os.environ.get("PEEREX_PLANT_SEEDS", "0:8").split(":"))))
def test_barely_accepted_plant_starts_cold_and_passes_a_dump(seed):
    generator = random.Random(seed)
    lines = None
    while lines is None:
        lines, cycle_ms, pre_trigger_ms, glob = make_random_plant(
            generator, int(os.environ.get("PEEREX_PLANT_UNIT_COUNT", 4)))
        lines = find_slowest_accepted_plant(lines, glob)
    dump = analyze_plant(lines)["lans"]["b"]["tasks"]["dump"]
    trigger_ms = 200 * cycle_ms + pre_trigger_ms
    events = [f"{{ at_ms = {trigger_ms}, type = 'trigger_record', target = 'u*' }}",
              f"{{ at_ms = {trigger_ms + 50}, type = 'setpoint', target = 'u*', value_pu = 1.001 }}"]
    events += ["{ at_ms = 0, type = 'switch_reboot', target = 'a.room' }"] if generator.random() < 0.7 else []
    # Most dumps end long before their limit.
    duration_ms = trigger_ms + min(dump["limit_ms"] + 10, 2 * dump["estimate_ms"])
    text = "\n".join([f"duration_ms = {duration_ms:.0f}", "start = 'cold'", f"event = [{', '.join(events)}]", *lines])
    result = subprocess.run([PROGRAM, "run", write_scenario(text), "--output=run", "--runtime=inprocess", "--jobs=1"],
                            capture_output=True, text=True)
    description = f"{text}\n{dump}\n{result.stdout}{result.stderr}"
    report = json.loads(Path("run/report.json").read_text())
    for promise in ("deadline", "freshness", "setpoint", "records", "liveness"):
        assert report["promises"][promise]["verdict"] == "pass", description
    assert all(unit["in_service_us"] is not None and unit["in_service_us"] <= 100_000 * cycle_ms
               for unit in report["units"].values()), description
    metrics = report["metrics"]
    assert metrics["setpoints_acknowledged"] == len(report["units"]), description
    assert metrics["records_complete"] > 0 == metrics["records_lost"] + metrics["records_pending"], description


def check_dump_if_accepted(text):
    scenario = write_scenario(text)
    status = subprocess.run([PROGRAM, "analyze", scenario], capture_output=True).returncode
    assert status in (0, 1)
    if status == 0:
        run_peerex("run", scenario, "--output=run", "--runtime=inprocess", "--jobs=1")


def test_late_dump_through_an_overloaded_trunk_to_distant_archives_is_refused():
    check_dump_if_accepted("""
        duration_ms = 19239
        event=[{at_ms=6824,type='trigger_record',target='u*'}]
        plant.unit_count = 4
        plant.sensors_per_unit = 3
        plant.bridges_per_unit = 5
        plant.gateway_count = 1
        plant.archive_count = 1
        timing.cycle_us = 1000
        timing.deadline_us = 400
        timing.stagger = true
        timing.background_poll_us = 350
        discovery.scope = "unit"
        network.topology = "shared-trunk"
        network.preemption = true
        network.shaping = true
        network.max_payload_bytes = 1104
        network.queue_capacity_bytes = 8192
        recorder.sample_rate_hz = 12800
        recorder.post_trigger_ms = 1127
        recorder.dump_rate_mbit_s = 600
        recorder.pre_trigger_ms = 6524
        link."archive*/?".delay_us = 40000
        link."?.hall/up".rate_mbit_s = 32.743""")


def test_late_dump_through_an_overloaded_trunk_with_under_1_mbit_s_to_spare_is_refused():
    check_dump_if_accepted("""
        duration_ms = 11137
        event=[{at_ms=1046,type='trigger_record',target='u*'},{at_ms=0,type='switch_reboot',target='a.room'}]
        plant.unit_count = 4
        plant.sensors_per_unit = 3
        plant.bridges_per_unit = 6
        plant.gateway_count = 1
        plant.archive_count = 2
        timing.cycle_us = 1000
        timing.deadline_us = 400
        timing.stagger = true
        timing.background_poll_us = 1875
        discovery.scope = "unit"
        network.topology = "shared-trunk"
        network.preemption = true
        network.shaping = true
        network.max_payload_bytes = 515
        network.queue_capacity_bytes = 262144
        recorder.sample_rate_hz = 15573
        recorder.pre_trigger_ms = 746
        recorder.post_trigger_ms = 367
        recorder.dump_rate_mbit_s = 11
        link."?.hall/up".rate_mbit_s = 26.207""")


def test_late_dump_through_a_queue_of_one_chunk_is_refused():
    check_dump_if_accepted("""
        duration_ms = 25000
        event = [{at_ms = 4200, type = "trigger_record", target = "u*"}]
        plant = {unit_count = 1, sensors_per_unit = 8, archive_count = 1}
        network.queue_capacity_bytes = 2310
        recorder = {pre_trigger_ms = 4000, post_trigger_ms = 100, dump_rate_mbit_s = 10}
        link."?.hall/up".rate_mbit_s = 100""")


def test_late_dump_of_only_the_unit_behind_a_slow_uplink_is_refused():
    check_dump_if_accepted("""
        duration_ms = 12000
        event = [{at_ms = 4200, type = "trigger_record", target = "u01"}]
        plant.unit_count = 6
        network.preemption = true
        recorder = {pre_trigger_ms = 4000, post_trigger_ms = 100, dump_rate_mbit_s = 30}
        link."?.u01/up".rate_mbit_s = 20""")


def test_late_dump_to_slow_disks_is_refused():
    check_dump_if_accepted("""
        duration_ms = 7500
        event = [{at_ms = 1200, type = "trigger_record", target = "u01"}]
        plant.unit_count = 1
        timing.disk_sync_us = 1000000""")
