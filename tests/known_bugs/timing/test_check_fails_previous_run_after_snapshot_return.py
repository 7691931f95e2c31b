"""`check` must confirm the verdict of operator/previous, also after a return to a snapshot of that run.

--control leaves the return out.
"""

from harness.check import IS_CONTROL, HarnessError, run_check, wait_for_value
from harness.commands import run_program
from harness.plant import Plant

SCENARIO = """duration_ms = 10000
plant.unit_count = 1
event = [{ type = "trigger_record", target = "u01", at_ms = 3000 }]
"""


def wait_for_plant_time(plant, time_ms):
    wait_for_value(lambda: plant.get_json("status")["plant_ms"] > time_ms, f"plant time {time_ms} ms")


def check_bug(root):
    (root / "scenario.toml").write_text(SCENARIO)
    plant = Plant(root / "plant").start(root / "scenario.toml")
    plant.run_command("snapshot", "save", "before")
    plant.set_setpoint("u01", 1.004)
    wait_for_plant_time(plant, 6500)
    if plant.stop().returncode != 0:
        raise HarnessError("the first run did not pass")
    plant.start()
    if not IS_CONTROL:
        plant.run_command("snapshot", "restore", "before")
    wait_for_plant_time(plant, 6500)
    plant.stop()
    result = run_program("check", plant.directory / "operator/previous", expected=None)
    print(result.stdout)
    return (
        result.returncode != 0,
        f"the run passed; check exits with {result.returncode}: {result.stdout.splitlines()[-1]}",
    )


if __name__ == "__main__":
    run_check(check_bug)
