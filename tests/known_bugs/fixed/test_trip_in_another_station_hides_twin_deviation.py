"""A station that fails twin_deviation passes if a small unit of another station slips a pole.

--control shortens the fault in that station.
"""

from harness.check import IS_CONTROL, run_check
from harness.commands import export_rows, run_scenario

SCENARIO = """
duration_ms = 16000

[[station]]
plant.unit_count = 1
sensor.noise_rms_pu = 0.07
regulator = {{ pss_enabled = false, kpr = 3, kir = 3 }}
generator = {{ rating_mva = 500, active_power_pu = 0.3 }}

[[station]]
plant.unit_count = 1
generator.rating_mva = 10

[[event]]
at_ms = 1000
type = "grid_fault"
target = "s2"
reactance_pu = 0.001
duration_ms = {fault_duration_ms}

[[event]]
at_ms = 1900
type = "load_rejection"
target = "s2.u01"
"""


def check_bug(directory):
    run_directory, _, report = run_scenario(
        directory, "run", SCENARIO.format(fault_duration_ms=100 if IS_CONTROL else 450)
    )
    rows = export_rows(run_directory / "stations" / "s1", "machines", "--from-ms", "8000")
    deviation_pct = max(100 * abs(float(row["voltage_pu"]) - float(row["twin_voltage_pu"])) for row in rows)
    if deviation_pct < 0.21:
        raise RuntimeError(f"s1 is only {deviation_pct:.3f}% from its twin")
    verdicts = {name: station["verdict"] for name, station in report["stations"].items()}
    return (
        verdicts["s1"] != "fail",
        (
            f"s1 is up to {deviation_pct:.3f}% from its twin after 8 s; the stations have {verdicts}, "
            f"and the cascade {report['verdict']}"
        ),
    )


if __name__ == "__main__":
    run_check(check_bug)
