"""Reads a run directory: the faults from replay.toml and the tables from `peerex export`."""

import csv
import fnmatch
import math
import os
import subprocess
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("PEEREX_PROGRAM", SOURCE_DIRECTORY / "build/release/peerex")).resolve()
CYCLE_US = 1000
VERDICT_STATUSES = (0, 1, 3)
GATEWAYS = ["gateway1", "gateway2"]
ARCHIVES = ["archive1", "archive2"]
NODE_COUNTS = {"c": 4, "s": 6, "b": 8}
# The manual's defaults of the keys that the reference plant's file omits.
UNIT_DEFAULTS = {"ramp_pu_s": 0, "step_ramp_pu_s": 0.04, "transfer_ramp_pu_s": 0.01, "soft_start_ramp_pu_s": 0.1,
                 "field_ramp_pu_s": 0.1, "flashing_end_pu": 0.2, "limiters_enabled": True, "power_factor_min": 0.7,
                 "reactive_power_gain_per_s": 0.15, "field_setpoint_max_pu": 4, "reactive_setpoint_max_pu": 1}

Row = dict[str, str]


def run_process(*arguments: object, working_directory: Path | None = None) -> subprocess.CompletedProcess[str]:
    return subprocess.run([str(PROGRAM), *map(str, arguments)], capture_output=True, text=True, timeout=1800,
                          cwd=working_directory)


def run_program(*arguments: object, allowed_statuses: tuple[int, ...] = (0,)) -> str:
    """Returns the standard output of one command."""
    result = run_process(*arguments)
    if result.returncode not in allowed_statuses:
        raise RuntimeError(f"peerex {arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
    return result.stdout


def export_table(directory: Path, table: str, *options: object) -> list[Row]:
    return list(csv.DictReader(run_program("export", directory, table, "--jobs", 1, *options).splitlines()))


def list_nodes(unit: str, roles: str = "csb") -> list[str]:
    return [f"{unit}.{role}{index + 1}" for role in roles for index in range(NODE_COUNTS[role])]


def list_units(unit_count: int) -> list[str]:
    return [f"u{index + 1:02}" for index in range(unit_count)]


@dataclass
class Event:
    """One occurrence of an event on one target. end_us is infinite if it lasts to the end of the run."""

    type: str
    target: str
    start_us: float
    end_us: float
    parameters: dict[str, Any]


class Run:
    """The plant-wide evidence of one run. Only the reference plant's topology, timing and redundancy are supported."""

    def __init__(self, directory: Path) -> None:
        scenario = tomllib.loads((directory / "replay.toml").read_text())
        reference = tomllib.loads((SOURCE_DIRECTORY / "scenarios/pelmora.plant.toml").read_text())
        self.settings = {name: section | scenario.get(name, {}) for name, section in reference.items()}
        fixed_keys = [("plant", key) for key in reference["plant"] if key != "unit_count"]
        for section, key in [*fixed_keys, ("network", "topology"), ("timing", "cycle_us")]:
            if self.settings[section][key] != reference[section][key]:
                raise ValueError(f"{section}.{key} = {self.settings[section][key]} is not supported")
        self.unit_overrides = scenario.get("unit", {})
        self.directory = directory
        self.duration_us: float = scenario["duration_ms"] * 1000
        self.is_cold_start: bool = scenario.get("start") == "cold"
        self.units = list_units(self.settings["plant"]["unit_count"])
        self.setpoints = export_table(directory, "setpoints")
        self.records = export_table(directory, "records")
        self.alarms = export_table(directory, "alarms")
        self.events = [event for table in scenario.get("event", []) for event in self.expand_event(table)]
        # The kind, the request id, the unit, the gateway and the time in microseconds of each notice.
        self.notices = {(table["retries"], table["request_id"], table["target"], table["gateway"],
                         round(table["at_ms"] * 1000)) for table in scenario.get("event", [])
                        if table.get("retries") in ("expired", "overtaken", "shed")}

    def get_unit_settings(self, unit: str) -> dict[str, Any]:
        """Returns the keys of the unit's generator and regulator."""
        patterns = sorted(self.unit_overrides, key=unit.__eq__)
        overrides = [self.unit_overrides[pattern] for pattern in patterns if fnmatch.fnmatch(unit, pattern)]
        return UNIT_DEFAULTS | {key: value for tables in (self.settings, *overrides)
                                for section in ("generator", "regulator")
                                for key, value in tables.get(section, {}).items()}

    def list_targets(self, event_type: str) -> list[str]:
        nodes = [node for unit in self.units for node in list_nodes(unit)] + GATEWAYS + ARCHIVES
        switch_names = [*self.units, "hall", "room", "rack1", "rack2", "rack3", "rack4"]
        switches = [f"{lan}.{name}" for lan in "ab" for name in switch_names]
        if event_type.startswith("link_"):
            return [f"{node}/{lan}" for node in nodes for lan in "ab"] + [f"{switch}/up" for switch in switches]
        if event_type in ("grid_fault", "grid_voltage", "line_trip", "station_setpoint"):
            return [""]
        if event_type in ("setpoint", "trigger_record", "load_rejection"):
            return self.units
        return switches if event_type == "switch_reboot" else nodes

    def expand_event(self, table: dict[str, Any]) -> list[Event]:
        origin_us = 0.0
        if "after_acknowledgement" in table:
            origin_us = min((float(row["replied_us"]) for row in self.setpoints if row["result"] == "acknowledged"
                             and row["request_id"] == table["after_acknowledgement"]), default=math.inf)
        patterns = table["target"] if isinstance(table.get("target"), list) else [table.get("target", "")]
        candidates = self.list_targets(table["type"])
        targets = sorted({name for pattern in patterns for name in fnmatch.filter(candidates, pattern)})
        starts_us = [origin_us + 1000 * (table["at_ms"] + index * table.get("repeat_interval_ms", 0))
                     for index in range(table.get("repeat_count", 1))]
        return [Event(table["type"], target, start_us, start_us + 1000 * table.get("duration_ms", math.inf), table)
                for target in targets for start_us in starts_us if start_us < self.duration_us]

    def select_events(self, target: str, *types: str) -> list[Event]:
        return [event for event in self.events if event.target == target and (not types or event.type in types)]


def is_active(events: list[Event], start_us: float, end_us: float) -> bool:
    """Returns whether any of the events overlaps the closed interval."""
    return any(event.start_us <= end_us and start_us < event.end_us for event in events)


class UnitHistory:
    """The per-cycle tables of one unit. Cycles here count from the start of the run, in true time."""

    def __init__(self, run: Run, name: str) -> None:
        self.run = run
        self.name = name
        self.machines = export_table(run.directory, "machines", "--unit", name)
        self.deliveries = export_table(run.directory, "deliveries", "--unit", name)
        self.delivery_failures = export_table(run.directory, "delivery_failures", "--unit", name)
        self.regulators = export_table(run.directory, "regulators", "--unit", name)
        self.phase_us = run.units.index(name) * CYCLE_US / len(run.units)
        self.node_rows: dict[str, list[Row]] = {node: [] for node in list_nodes(name, "cb")}
        for table in ("controllers", "bridges"):
            for row in export_table(run.directory, table, "--unit", name):
                self.node_rows[row["node"]].append(row)

    def get_cycle(self, row: Row) -> int:
        """Returns the cycle that contains the row's time, allowing for the nodes' clock error."""
        clock_error_us = self.run.settings["timing"]["clock_error_us"]
        return int((float(row["time_us"]) - self.phase_us + 2 * clock_error_us) // CYCLE_US)

    def get_time_us(self, cycle: int) -> float:
        return self.phase_us + cycle * CYCLE_US

    def index_commands(self) -> dict[str, dict[int, Row]]:
        """Returns, by controller and cycle, the rows in which a command was published."""
        return {node: {self.get_cycle(row): row for row in self.node_rows[node] if row["command"]}
                for node in list_nodes(self.name, "c")}

    def list_service_cycles(self) -> range:
        """Returns the whole cycles of the run; after a cold start, those after the first applied command."""
        end_cycle = int((self.run.duration_us - self.phase_us) // CYCLE_US) - 1
        if not self.run.is_cold_start:
            return range(1, end_cycle)
        applied_cycles = (self.get_cycle(row) for node in list_nodes(self.name, "b")
                          for row in self.node_rows[node] if row["held"] == "0")
        return range(min(applied_cycles, default=0) + 1, end_cycle)
