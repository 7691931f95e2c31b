"""`clear` ends the faults that it names, and says what became of each."""

import fcntl
import os
import re
import socket
from pathlib import Path

from background import start_peerex, wait_for_exit
from program import wait_until, write_scenario
from running_plant import SMALL_PLANT, start_plant

ISOLATION = '[[event]]\nat_ms = 20\ntype = "isolate"\ntarget = "u01.c1"\nfrom = "{}"\n'
# One cycle takes 0.1 s, so a second request usually arrives before the fault of the first has started.
SLOW_PLANT = [*SMALL_PLANT, "--speed", 0.01]


def test_cancelling_by_id_ends_the_fault_with_those_parameters():
    scenario = write_scenario(ISOLATION.format("u01.b1") + ISOLATION.format("u01.b2"))
    with start_plant(scenario, *SMALL_PLANT) as plant:
        plant.wait_for_time(50)
        plant.run_command("clear", "--id", 2)
        first_event, second_event = (plant.directory / "replay.toml").read_text().split("[[event]]")[1:3]
    assert "u01.b1" in first_event and not re.search(r"duration_ms = +\d", first_event)
    assert "u01.b2" in second_event and re.search(r"duration_ms = +\d", second_event)


def test_fault_that_is_about_to_start_is_not_called_cancelled():
    with start_plant(*SLOW_PLANT) as plant:
        _, reply = plant.send_request("faults", {"type": "crash", "target": "archive1", "at_ms": 4})
        _, reply = plant.send_request(f"faults/{reply['id']}/cancel", {})
        [fault] = reply["faults"]
        assert not fault["cancelled"]
        assert fault["ends_after_start"] or fault["end_ms"] is not None


def test_clear_ends_a_fault_that_was_just_injected():
    with start_plant(*SLOW_PLANT) as plant:
        _, reply = plant.send_request("faults", {"type": "pause", "target": "u01.c1", "at_ms": 3})
        plant.run_command("clear")
        plant.wait_for_time(reply["faults"][0]["start_ms"] + 3)
        assert plant.fetch_json("faults")["total_count"] == 0


def test_glob_in_brackets_selects_its_targets():
    with start_plant(*SMALL_PLANT) as plant:
        assert plant.run_command("fault", "switch_reboot", "[a].rack[12]").stdout.count("switch_reboot") == 2


def test_loss_of_the_time_source_targets_the_clocks_and_not_the_grid():
    with start_plant(*SMALL_PLANT) as plant:
        assert "grandmaster_loss clocks from" in plant.run_command("fault", "grandmaster_loss", "drift_ppm=0.1").stdout
        plant.run_command("clear", "grid", expected_status=2)
        assert "grandmaster_loss clocks" in plant.run_command("clear", "clocks").stdout
        wait_until(lambda: not plant.fetch_json("faults")["faults"])


def test_only_a_disk_fault_accepts_failed_requests():
    with start_plant(*SMALL_PLANT) as plant:
        result = plant.run_command("fault", "crash", "u01.b1", "cause=test", 'failed_requests=["1@5"]',
                                   expected_status=2)
    assert "failed_requests" in result.stderr


def test_fault_that_follows_an_acknowledgement_is_listed_and_ends_by_id():
    scenario = write_scenario("""event = [
      { at_ms = 10, type = "setpoint", target = "u01", value_pu = 1.001, request_id = "raise" },
      { at_ms = 5, type = "pause", target = "u01.c1", after_acknowledgement = "raise" }]""")
    with start_plant(scenario, *SMALL_PLANT) as plant:
        [fault] = wait_until(lambda: plant.fetch_json("faults")["faults"], 30)
        assert "pause u01.c1" in plant.run_command("clear", "--id", fault["id"]).stdout
        wait_until(lambda: not plant.fetch_json("faults")["faults"])


def test_fault_accepts_the_reply_of_an_earlier_release():
    Path("plant/operator").mkdir(parents=True)
    Path("plant/operator/plant.json").touch()
    lock = os.open("plant/operator", os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
        listener.bind("plant/operator/control.socket")
        listener.listen()
        listener.settimeout(60)
        with start_peerex("fault", "crash", "u01.c1", "--directory", "plant") as command, listener.accept()[0] as peer:
            peer.recv(65536)
            peer.send(b'{"faults":[{"type":"crash","target":"u01.c1","start_ms":5,"end_ms":null}],"total_count":1}')
            assert wait_for_exit(command) == "crash u01.c1 from 5.000 ms until `peerex clear --directory plant`\n"
    os.close(lock)


def test_cancellation_for_another_run_ends_nothing():
    with start_plant(*SMALL_PLANT) as plant:
        _, reply = plant.send_request("faults", {"type": "crash", "target": "u01.c1", "at_ms": 9_000_000})
        path = f"faults/{reply['id']}/cancel"
        assert plant.send_request(path, {"first_cycle": reply["first_cycle"] - 1})[0] == 400
        for body in ["first_cycle=5", '{"first_cycle": 5', '{"firstCycle": 5}']:
            assert plant.run_curl(path, "--data", body)[0] == 400, body
        assert plant.send_request(path, {"first_cycle": reply["first_cycle"]})[1]["faults"][0]["cancelled"]


def test_id_from_before_a_restart_ends_no_fault():
    earlier_ids = []
    for _ in range(3):
        with start_plant(*SMALL_PLANT) as plant:
            _, reply = plant.send_request("faults", {"type": "crash", "target": "u01.c1", "at_ms": 9_000_000})
            for earlier_id in earlier_ids:
                assert "no fault with id" in plant.run_command("clear", "--id", earlier_id, expected_status=2).stderr
            assert "crash u01.c1" in plant.run_command("clear", "--id", reply["id"]).stdout
            earlier_ids.append(reply["id"])


def test_future_events_of_the_scenario_do_not_count_against_requests():
    scenario = write_scenario("""duration_ms = 9000000
        event = [{ at_ms = 8000000, type = "pause", target = "u01.b?", duration_ms = 1, repeat_count = 2100, \
                   repeat_interval_ms = 10 }]""")
    with start_plant(scenario, *SMALL_PLANT) as plant:
        assert wait_until(lambda: plant.send_request("faults")[1].get("total_count")) > 16_384
        plant.inject_fault("pause", "u01.c1", "duration_ms=5")


def test_list_of_faults_shows_each_confirmed_change():
    with start_plant(*SMALL_PLANT) as plant:
        for gateway_index in (0, 1):
            _, reply = plant.send_request("faults", {"type": "crash", "target": "u01.c1", "at_ms": 9_000_000})
            assert plant.fetch_json("faults", gateway_index)["faults"] == reply["faults"]
            plant.run_command("clear", "--id", reply["id"])
            assert plant.fetch_json("faults", gateway_index)["faults"] == []
