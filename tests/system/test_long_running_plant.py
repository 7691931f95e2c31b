"""A plant that outlives its history and its event logs, and the faults and triggers that it is sent."""

import json
import re
from pathlib import Path

from background import compute_inprocess_digest, read_process_table, read_replay_events, read_report
from program import run_peerex, write_scenario
from running_plant import SHORT_RECORDS, SMALL_PLANT, extract_group, start_plant

SHORT_HISTORY = ["--history-mib", 1, "--speed", 1000]


def test_verdict_covers_a_breach_whose_history_is_deleted():
    scenario = write_scenario('event = [{at_ms = 500, type = "crash", target = "u01.c*", duration_ms = 200}]')
    with start_plant(scenario, *SMALL_PLANT, *SHORT_HISTORY) as plant:
        plant.wait_for_time(45_000)
        assert "Verdict: outside" in plant.run_command("down", expected_status=1).stdout
    report = read_report("plant")
    retained_from_us = float(plant.export_table("machines")[0]["time_us"])
    assert 1e6 < retained_from_us and report["plant_ms"] - retained_from_us / 1e3 < 45_000
    assert "retention has deleted" in run_peerex("export", "plant", "alarms").stderr
    assert "the verdict is now outside" in Path("plant/operator/log").read_text()
    run_peerex("run", scenario, *SMALL_PLANT, "--runtime", "inprocess", "--set", "duration_ms=2000", "--output", "run",
               expected_status=1)
    assert report["promises"]["freshness"]["violations"] == read_report("run")["promises"]["freshness"]["violations"]
    assert "Verdict: outside" in run_peerex("check", "plant", expected_status=1).stdout
    assert not Path("plant/original.report.json").exists()
    Path("plant/history/findings.cbor").unlink()
    assert "findings.cbor" in run_peerex("check", "plant", expected_status=3).stdout


def test_logs_rotate_and_expire_without_stopping_a_node():
    with start_plant(*SMALL_PLANT, *SHORT_HISTORY, "--max-events", 3) as plant:
        process_ids = read_process_table("plant")
        plant.inject_fault("pause", "u01.s1", "at_ms=1e9", "duration_ms=1", "repeat_count=9", "repeat_interval_ms=9")
        plant.wait_for_time(1100)
        plant.inject_fault("trigger_record", "u01")
        for index in range(12):
            plant.run_command("setpoint", "u01", 1 + index / 1e4)
        plant.inject_fault("link_down", "u02.b1/a")
        for index in range(3):
            plant.run_command("setpoint", "u02", 1 + index / 1e4)
        assert len(list(Path("plant/history").glob("events-*"))) == 5
        plant.wait_for_time(plant.read_status()["plant_ms"] + 45_000)
        plant.run_command("clear")
        assert read_process_table("plant") == process_ids
        assert "replay.toml repeats only" in plant.run_command("down").stdout
    metrics = read_report("plant")["metrics"]
    assert (metrics["records_complete"], metrics["setpoints_acknowledged"]) == (6, 15)
    assert len(list(Path("plant/history").glob("events-*"))) == 2
    assert [row["active"] for row in plant.export_table("events") if row["type"] == "link_down"] == ["1", "0"]
    assert len(read_replay_events("plant")) == 3
    run_peerex("check", "plant")


def test_confirmed_trigger_survives_a_kill():
    with start_plant(*SMALL_PLANT, "--speed", 0.05) as plant:
        assert plant.send_request("faults", {"type": "trigger_record", "target": "u02"})[0] == 200
        plant.kill_processes()
    with start_plant("--jobs", 1) as plant:
        records = json.loads(plant.run_command("records", "--json").stdout)
        assert sorted(record["node"] for record in records) == [f"u02.s{index}" for index in range(1, 7)]
        plant.inject_fault("crash", "u01.*")
        assert "accepted the trigger" in plant.run_command("fault", "trigger_record", "u01", expected_status=2).stderr


def test_trigger_that_only_some_units_accept_is_confirmed_for_those():
    with start_plant("--set", "plant.unit_count=3", "--jobs", 1) as plant:
        plant.wait_for_time(plant.inject_fault("crash", "u0[13].*"))
        status, reply = plant.send_request("faults", {"type": "trigger_record", "target": "u*"})
        assert status == 500 and "u01, u03" in reply["error"] and "confirmed for the other units" in reply["error"]
        plant.kill_processes()
    with start_plant("--jobs", 1) as plant:
        assert len(json.loads(plant.run_command("records", "--json", "--unit", "u02").stdout)) == 6


def test_records_that_an_earlier_run_lost_raise_no_alarm():
    with start_plant(*SMALL_PLANT, *SHORT_RECORDS, "--speed", 100) as plant:
        plant.inject_fault("pause", "u01.s1", "duration_ms=5", "repeat_count=200", "repeat_interval_ms=20")
        plant.inject_fault("trigger_record", "u01", "at_ms=100")
        plant.wait_for_time(plant.read_status()["plant_ms"] + 5000)
        plant.run_command("down")
    assert "record_lost" in [row["alarm"] for row in plant.export_table("alarms")]
    with start_plant("--jobs", 1, "--speed", 100) as plant:
        plant.wait_for_time(1000)
        assert '"lost"' in plant.run_command("records", "--json").stdout
        plant.run_command("down")
    assert "record_lost" not in [row["alarm"] for row in plant.export_table("alarms")]


def test_timed_and_scheduled_faults_can_be_cancelled():
    with start_plant(*SMALL_PLANT) as plant:
        arguments = ["fault", "pause", "u01.c1", "duration_ms=5"]
        assert "the limit is" in plant.run_command(*arguments, "at_ms=1e12", expected_status=2).stderr
        scheduled_id = extract_group(r"--id (\d+)", plant.run_command(*arguments, "at_ms=1e11").stdout)
        plant.run_command(*arguments, "at_ms=9e11")
        assert "cancelled" in plant.run_command("clear", "--id", scheduled_id).stdout
        assert "no fault with id" in plant.run_command("clear", "--id", scheduled_id, expected_status=2).stderr

        plant.inject_fault("crash", "u02.c1", "duration_ms=1e9")
        plant.wait_for_time(plant.inject_fault("grid_voltage", "value_pu=1.001", "duration_ms=1e9") + 10)
        assert "--all" in plant.run_command("clear", expected_status=2).stderr
        assert len(plant.run_command("clear", "--all", "u02.*", "grid").stdout.splitlines()) == 2
        plant.wait_for_time(plant.read_status()["plant_ms"] + 600)
        plant.run_command("down")
    assert [(row["type"], row["active"]) for row in plant.export_table("events")] == [
        ("crash", "1"), ("grid_voltage", "1"), ("crash", "0"), ("grid_voltage", "0")]
    assert compute_inprocess_digest("plant/replay.toml") == read_report("plant")["digest"]


def test_up_prints_both_consoles_and_keeps_the_cycle_length():
    output = run_peerex("up", *SMALL_PLANT).stdout
    run_peerex("down")
    assert len(set(re.findall(r"Console: (\S+)#token=", output))) == 2
    assert "has run with 1000" in run_peerex("up", "--set", "timing.cycle_us=2000", expected_status=2).stderr
    run_peerex("check", "runs/plant")


def test_delays_of_ten_minutes_are_accepted():
    text = 'duration_ms = 50\nevent = [{{at_ms = 1, type = "slow", target = "u01.c1", delay_us = {}}}]'
    arguments = [*SMALL_PLANT, "--runtime", "inprocess", "--output", "run"]
    assert "delay_us" in run_peerex("run", write_scenario(text.format(601e6)), *arguments, expected_status=2).stderr
    run_peerex("run", write_scenario(text.format(600e6)), *arguments)


def test_killed_plant_exports_its_event_logs_and_replays_up_to_the_first():
    with start_plant(*SMALL_PLANT, "--max-events", 2) as plant:
        for index in range(1, 6):
            plant.wait_for_time(plant.inject_fault("pause", f"u01.s{index}", "duration_ms=1") + 100)
    assert [row["target"] for row in plant.export_table("events")[::2]] == [f"u01.s{index}" for index in range(1, 6)]
    run_peerex("run", "plant/replay.toml", "--runtime", "inprocess", "--output", "replay")
    assert [event["target"] for event in read_report("replay")["events"]] == ["u01.s1", "u01.s2"]


def test_pole_slip_whose_start_is_deleted_is_reported_truly():
    scenario = write_scenario("""event = [{at_ms = 500, type = "grid_fault", reactance_pu = 0.001, duration_ms = 300},
                                          {at_ms = 35000, type = "load_rejection", target = "u01"}]""")
    with start_plant(scenario, "--set", "plant.unit_count=1", "--jobs", 1, *SHORT_HISTORY) as plant:
        plant.wait_for_time(80_000)
        plant.run_command("down", expected_status=1)
    run_peerex("run", "plant/replay.toml", "--runtime", "inprocess", "--jobs", 1, "--output", "run", expected_status=1)
    report, replay_report = read_report("plant"), read_report("run")
    assert report["recovery"] == replay_report["recovery"] == "not_judged"
    slip, replay_slip = (each["promises"]["voltage"]["violations"][0] for each in (report, replay_report))
    assert slip["clause"] == "lost_synchronism"
    assert slip["message"] == replay_slip["message"] or slip["message"].startswith("in its first ")


def test_missing_first_segment_of_a_killed_run_is_not_attributed_to_retention_alone():
    with start_plant(*SMALL_PLANT, *SHORT_HISTORY) as plant:
        plant.wait_for_time(45_000)
    first_segment = min(Path("plant/history").glob("main-*.segment"))
    for path in first_segment.parent.glob(f"{first_segment.name}*"):
        path.unlink()
    assert "another program or retention has deleted" in run_peerex("export", "plant", "alarms").stderr
