"""A campaign must not report `false_pass` for a unit in joint control that ends at its station's target."""

import json
import subprocess
import time

from harness.check import IS_CONTROL, PROGRAM, run_check

PLANT = "plant = { unit_count = 1, sensors_per_unit = 3, bridges_per_unit = 3 }\n"
JOINT_EVENT = 'event = [{ at_ms = 100, type = "station_setpoint", mode = "reactive_power", value_pu = 0.04 }]\n'


def check_bug(directory):
    scenario_path = directory / "plant.toml"
    scenario_path.write_text(PLANT + ("" if IS_CONTROL else JOINT_EVENT))
    document_path = directory / "campaign/campaign.json"
    process = subprocess.Popen([PROGRAM, "campaign", scenario_path, "--first-run", "341", "--runs", "1", "--jobs", "1",
                                "--output", document_path.parent], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    # The shrinking is not needed.
    while process.poll() is None and not (document_path.exists() and json.loads(document_path.read_text())["failures"]):
        time.sleep(0.1)
    process.terminate()
    process.wait()
    document = json.loads(document_path.read_text())
    assert document["batch"]["finished_tasks"] == [[0, 0]]
    if "false_pass" not in document["failure_counts"]:
        return False, f'failure_counts = {document["failure_counts"]}'
    failure = document["failures"][0]
    subprocess.run([PROGRAM, "run", document_path.parent / failure["original_scenario"], "--runtime", "inprocess",
                    "--output", directory / "run"], capture_output=True)
    joint = json.loads((directory / "run/report.json").read_text())["joint_control"]
    error_pu = abs(joint["value_pu"] - joint["target_pu"])
    assert error_pu < 0.02, joint
    return True, f'false_pass "{failure["message"]}", although the station ends {error_pu:.4f} pu from its target'


if __name__ == "__main__":
    run_check(check_bug)
