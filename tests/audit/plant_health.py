"""Draws plants from all machine, governor, exciter and stabiliser models, and requires that no unhealthy one passes.

It uses no envelope. A unit that passes must be healthy in that run, and stay so when the run continues undisturbed.
"""

import itertools
import json
import math
import random
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .evidence import VERDICT_STATUSES, Row, export_table, run_program
from .scenarios import run_scenario

CONTINUATION_MS = 40000
WINDOW_ROW_COUNT = 10000
# Peak-to-peak sizes that an engineer would see at once in a chart.
SWING_SIZES_PU = {"voltage_pu": 0.004, "speed_deviation_pu": 0.002, "active_power_pu": 0.05, "field_voltage_pu": 2.0}


def draw_log_uniform(generator: random.Random, low: float, high: float) -> float:
    return round(low * float((high / low) ** generator.random()), 4)


def draw_unit_settings(generator: random.Random) -> dict[str, Any]:
    def draw(low: float, high: float) -> float:
        return draw_log_uniform(generator, low, high)

    lag_law = {"k": draw(20, 3000), "ta_tb": draw(0.05, 1), "tb": draw(0.5, 20), "te": draw(0.01, 0.8)}
    model, law = generator.choice([
        ("ESST4B", {"kpr": draw(0.1, 300), "kir": draw(1, 300), "ta": draw(0.002, 0.3)}),
        ("SCRX", lag_law | {"cswitch": generator.randrange(2)}), ("SEXS", lag_law),
        ("ESST1A", {"ka": draw(20, 5000), "tc": draw(0.3, 3), "tb": draw(0.5, 10), "ta": draw(0.002, 0.3)})])
    stabiliser: Any = generator.choice([
        {"pss_enabled": False}, {"pss_model": "PSS2A", "pss_ks1": draw(1, 100)},
        {"pss_model": "IEEEST", "ieeest_ks": generator.choice([-1, -1, 1]) * draw(0.05, 10)},
        {"pss_model": "STAB2A", "stab2a_k3": draw(0.1, 10)}])
    round_rotor: dict[str, Any] = {"model": "GENROU", "xd": 1.8, "xq": 1.7, "xq_p": 0.55, "tqo_p": 0.6}
    machine = (round_rotor if generator.randrange(2) else {}) | {
        "rating_mva": draw(20, 500), "rated_voltage_kv": 13.8, "h": draw(2, 8), "active_power_pu": draw(0.3, 0.85)}
    governor: Any = generator.choice([{}, {"enabled": True}, {
        "enabled": True, "temporary_droop_pu": draw(0.02, 0.5), "tr": draw(0.5, 8), "tw": draw(0.5, 4),
        "droop_pu": draw(0.01, 0.1), "velm": draw(0.05, 1)}])
    sections = {"regulator": {"model": model, "tr": draw(0.005, 0.1)} | law | stabiliser, "generator": machine,
                "governor": governor}
    return {f"{name}.{key}": value for name, section in sections.items() for key, value in section.items()}


def write_profile(path: Path, generator: random.Random, duration_ms: int) -> None:
    voltage_noise_pu, frequency_noise_hz = draw_log_uniform(generator, 1e-4, 0.02), generator.choice([0, 0.002, 0.02])
    path.write_text("time_ms,voltage_pu,frequency_hz\n" + "".join(
        f"{time_ms},{1 + voltage_noise_pu * generator.uniform(-1, 1):.5f},"
        f"{50 + frequency_noise_hz * generator.uniform(-1, 1):.4f}\n"
        for time_ms in range(0, duration_ms, generator.choice([100, 1000, 4000]))))


def run_random_plant(directory: Path, seed: int) -> Any:
    generator = random.Random(seed)
    unit_count, duration_ms = generator.choice([1, 1, 2]), generator.choice([8000, 15000, 30000])
    settings = {"duration_ms": duration_ms, "seed": seed, "plant.unit_count": unit_count, "grid.fluctuation_pu": 0,
                "recorder.pre_trigger_ms": 100, "recorder.post_trigger_ms": 300}
    for index in range(unit_count):
        settings |= {f"unit.u0{index + 1}.{key}": value for key, value in draw_unit_settings(generator).items()}
    lines = [f"{key} = {json.dumps(value)}" for key, value in settings.items()]
    if generator.random() < 0.3:
        write_profile(directory.with_suffix(".csv"), generator, duration_ms)
        lines.append(f'grid.profile_file = "{directory.with_suffix(".csv").name}"')
    events: list[dict[str, Any]] = generator.sample([
        {"type": "grid_fault", "duration_ms": generator.randint(40, 300),
         "reactance_pu": generator.choice([0.01, 0.3])},
        {"type": "line_trip", "line": 1}, {"type": "load_rejection", "target": "u01"},
        {"type": "setpoint", "target": "u01", "value_pu": round(generator.uniform(0.97, 1.03), 3)},
        {"type": "grid_voltage", "value_pu": round(generator.uniform(0.95, 1.05), 3)}], generator.choice([1, 1, 2]))
    return run_scenario(directory, [event | {"at_ms": generator.randint(300, 1500)} for event in events], lines)


def compute_slip_pu(row: Row) -> float:
    """Returns the rotor's speed against the grid's frequency, in a plant of 50 Hz."""
    return 1 + float(row["speed_deviation_pu"]) - float(row["grid_frequency_hz"]) / 50


def list_machine_failures(rows: list[Row]) -> Iterator[str]:
    synchronised_rows = [row for row in rows if row["breaker_closed"] == "1"]
    if any(row["trip_mask"] != "0" for row in rows):
        yield "tripped"
    if any(abs(float(row["rotor_angle_rad"])) > 0.99 * math.pi for row in synchronised_rows):
        yield "lost synchronism"
    if any(abs(compute_slip_pu(row)) > 0.05 for row in synchronised_rows):
        yield "overspeed"


def list_oscillations(rows: list[Row]) -> Iterator[str]:
    """Names each quantity that swings in both of the last two windows, and in the second at least 90% as much."""
    for column, min_size_pu in SWING_SIZES_PU.items():
        values = [float(row[column]) for row in rows[-2 * WINDOW_ROW_COUNT:]]
        first_pu, second_pu = (max(window) - min(window)
                               for window in (values[:WINDOW_ROW_COUNT], values[WINDOW_ROW_COUNT:]))
        middle = (max(values) + min(values)) / 2
        sides = [value > middle for value in values if abs(value - middle) > min_size_pu / 4]
        if second_pu > max(min_size_pu, 0.9 * first_pu) and len(list(itertools.groupby(sides))) > 3:
            yield f"{column} keeps swinging by {second_pu:.4f}"


def is_unsettled(rows: list[Row]) -> bool:
    return any(abs(float(row["voltage_pu"]) / float(row["reference_pu"]) - 1) > 0.01
               or (row["breaker_closed"] == "1" and abs(compute_slip_pu(row)) > 0.001)
               for row in rows[-1000:])


def check_passed_units(directory: Path, report: Any) -> Iterator[str]:
    """Yields the false passes. The continuation of a unit whose stability the report calls untested is not judged."""
    units = [name for name, unit in report["units"].items() if unit["promises"]["voltage"]["verdict"] == "pass"]
    for unit in units:
        rows = export_table(directory, "machines", "--unit", unit)
        yield from (f"{unit} passed: {finding}" for finding in list_machine_failures(rows))
        if is_unsettled(rows):
            yield f"{unit} passed: its last second is not settled"
    untested_notes = [note for note in report["notes"] if note.startswith("Stability not tested")]
    if report["verdict"] == "pass" and not untested_notes:
        continuation = directory / "continuation"
        run_program("run", directory.with_suffix(".toml"), "--output", continuation, "--runtime", "inprocess", "--jobs",
                    1, "--set", f"duration_ms={report['plant_ms'] + CONTINUATION_MS}",
                    allowed_statuses=VERDICT_STATUSES)
        for unit in units:
            rows = export_table(continuation, "machines", "--unit", unit)
            yield from (f"{unit} passed, but in the continuation: {finding}"
                        for finding in (*list_machine_failures(rows), *list_oscillations(rows)))


def check_random_plant(directory: Path, seed: int) -> tuple[list[str], list[str]]:
    """Returns the program's `voltage` verdict and the false passes. It keeps only the scenario."""
    report = run_random_plant(directory, seed)
    failures = [f"{directory}.toml: {failure}" for failure in check_passed_units(directory, report)]
    shutil.rmtree(directory)
    return [f"voltage {report['promises']['voltage']['verdict']}"], failures
