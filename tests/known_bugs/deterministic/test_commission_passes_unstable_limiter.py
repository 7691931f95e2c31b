"""commission passes limiters whose loops are unstable. --control uses a stable reactive_current_gain."""

import json

from harness.check import IS_CONTROL, run_check
from harness.commands import export_rows, list_clauses, run_command

PLANT = f"""
plant.unit_count = 1
sensor.noise_rms_pu = 0

[regulator]
kpr = 80
ta = 0.005
reactive_current_gain = {0.4 if IS_CONTROL else 10}
"""


def check_bug(directory):
    output_directory, process, _ = run_command(directory, "commission", PLANT, "commission", "commission.json")
    run_directory = output_directory / "runs" / "under_excitation_limiter"
    clauses = list_clauses(json.loads((run_directory / "report.json").read_text()))
    values_pu = [float(row["field_voltage_pu"]) for row in export_rows(run_directory, "machines", "--from-ms", "11000")]
    return process.returncode == 0 and "undamped_oscillation" in clauses, (
        f"commission exits with {process.returncode}; under_excitation_limiter has the clauses {clauses}, and in its "
        f"last second a field voltage from {min(values_pu):.2f} to {max(values_pu):.2f} pu"
    )


if __name__ == "__main__":
    run_check(check_bug)
