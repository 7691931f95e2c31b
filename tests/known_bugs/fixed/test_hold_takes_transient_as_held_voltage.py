"""A unit in `hold` that stays within 0.01 pu of its reference must not fail `voltage_not_held`."""

import csv
import subprocess

from harness.check import IS_CONTROL, PROGRAM, run_check

LOAD_REJECTION = '{ type = "load_rejection", target = "u01", at_ms = 22445, duration_ms = 15000 },'
SCENARIO = f"""duration_ms = 60050
plant.unit_count = 2
timing.cycle_us = 2000
event = [
  {{ type = "station_setpoint", at_ms = 100, mode = "bus_voltage", value_pu = 0.974 }},
  {{ type = "grid_voltage", at_ms = 17788, value_pu = 0.978, duration_ms = 12000 }},
  {{ type = "station_setpoint", at_ms = 34182, mode = "off" }},
  {{ type = "grid_fault", at_ms = 36889, reactance_pu = 0.3, duration_ms = 80 }},
  {"" if IS_CONTROL else LOAD_REJECTION}
]
"""


def check_bug(directory):
    scenario_path, output_directory = directory / "scenario.toml", directory / "run"
    scenario_path.write_text(SCENARIO)
    result = subprocess.run([PROGRAM, "run", scenario_path, "--runtime", "inprocess", "--jobs", "1", "--output",
                             output_directory], capture_output=True, text=True)
    assert result.returncode in (0, 1), result.stderr
    table = subprocess.run([PROGRAM, "export", output_directory, "machines"], capture_output=True, text=True,
                           check=True)
    error_pu = max(abs(float(row["voltage_pu"]) - float(row["reference_pu"]))
                   for row in csv.DictReader(table.stdout.splitlines())
                   if row["unit"] == "u01" and float(row["time_us"]) > 39e6)
    findings = [line.strip() for line in result.stdout.splitlines() if "when the orders ended" in line]
    assert not findings or error_pu < 0.01, error_pu
    return findings, f"from 39 s on, u01 is within {error_pu:.4f} pu of its reference; {findings}"


if __name__ == "__main__":
    run_check(check_bug)
