"""`clear` ends the faults that it names, and says what became of each."""

import re

from program import write_scenario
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
