"""The records promise: every trigger has an outcome for each sensor, and complete files show what the machine did."""

import itertools
from collections.abc import Iterator

from .comtrade import MISSING_VALUE, read_record
from .evidence import ARCHIVES, CYCLE_US, Row, UnitHistory, is_active, list_nodes
from .premise import Premise, Violation, group_consecutive
from .waveform import WaveformReference

HOLD_OFF_US = 100 * CYCLE_US
TRIGGERING_VOLTAGE_PU = 0.75
RING_RESERVE_CYCLES = 1000
# More than three times the transfer time of the reference plant's whole dump.
TRANSFER_TIMEOUT_US = 10e6
# The documented 1,500 cycles without an answer, and 500 for an archive to detect that its disk fails.
NOT_ARCHIVED_TIMEOUT_US = 2000 * CYCLE_US


def find_file_error(unit: UnitHistory, row: Row, reference: WaveformReference) -> str:
    """Returns what is wrong with the files of a complete record, or an empty string."""
    run, recorder = unit.run, unit.run.settings["recorder"]
    path = run.directory / row["path"]
    try:
        record = read_record(path)
        copies = [copy for name in ARCHIVES if (copy := run.directory / f"nodes/{name}/records" / path.name).exists()]
        if len({(copy.read_bytes(), copy.with_suffix(".dat").read_bytes()) for copy in copies}) != 1:
            return "the archives' copies differ"
    except (OSError, ValueError) as error:
        return str(error)
    origin_us = run.settings["timing"]["first_cycle"] * CYCLE_US
    start_us, trigger_us = record.start_us - origin_us, float(row["trigger_us"])
    period_us = 1e6 / recorder["sample_rate_hz"]
    end_us = start_us + len(record.rows) * period_us
    if ((record.device, len(record.rows)) != (row["node"], int(row["sample_count"]))
            or record.sample_rate_hz != recorder["sample_rate_hz"]
            or abs(record.trigger_us - origin_us - trigger_us) > 1
            or start_us > max(unit.phase_us, trigger_us - 1000 * recorder["pre_trigger_ms"]) + period_us + 1
            or end_us < trigger_us + 1000 * recorder["post_trigger_ms"] - 1):
        return f"{record.device} has {len(record.rows)} samples from {start_us} us, trigger {record.trigger_us} us"
    faults = run.select_events(row["node"], "sensor_fault", "clock_error")
    nan_faults = [fault for fault in faults if fault.parameters.get("mode") == "nan"]
    if not is_active(nan_faults, start_us, end_us) and any(MISSING_VALUE in sample for sample in record.rows):
        return "a value is marked as missing"
    return "" if is_active(faults, start_us, end_us) else reference.find_error(record, start_us)


def check_triggers(unit: UnitHistory, premise: Premise, rows: list[Row],
                   voltages: dict[int, float]) -> Iterator[Violation]:
    sensors = list_nodes(unit.name, "s")
    triggers_us = {float(row["trigger_us"]) for row in rows}
    dips = group_consecutive(cycle for cycle, voltage in voltages.items() if voltage < TRIGGERING_VOLTAGE_PU)
    causes_us = [unit.get_time_us(dip.start) for dip in dips if abs(voltages.get(dip.start - 2, 0) - 1) < 0.05]
    causes_us += [event.start_us for event in unit.run.select_events(unit.name, "trigger_record")]
    causes_us += [float(row["time_us"]) for previous, row in itertools.pairwise(unit.machines)
                  if row["breaker_closed"] < previous["breaker_closed"]
                  or previous["trip_mask"] == "0" != row["trip_mask"]]
    for cause_us in causes_us:
        if (cause_us + HOLD_OFF_US < unit.run.duration_us
                and not premise.get_conditions(cause_us, cause_us + HOLD_OFF_US).healthy_nodes.isdisjoint(sensors)
                and not any(abs(time_us - cause_us) <= HOLD_OFF_US + CYCLE_US for time_us in triggers_us)):
            yield Violation("records", "no_trigger", unit.name, cause_us, "no record has a trigger at this time")
    for trigger_us in triggers_us:
        for sensor in set(sensors) - {row["node"] for row in rows if float(row["trigger_us"]) == trigger_us}:
            yield Violation("records", "no_outcome", sensor, trigger_us, "the table has no row for this sensor")


def requires_not_archived(unit: UnitHistory, trigger_us: float) -> bool:
    """Returns whether no archive worked during the run's last timeout, while a sensor that knew the trigger ran."""
    run = unit.run
    start_us = run.duration_us - NOT_ARCHIVED_TIMEOUT_US
    failed_archives = {archive for archive in ARCHIVES
                       for event in run.select_events(archive, "crash", "pause", "isolate", "disk_fault")
                       if event.parameters.get("mode") != "slow" and "from" not in event.parameters
                       and event.start_us <= start_us and event.end_us >= run.duration_us}
    has_reporter = any(not is_active(run.select_events(sensor, "crash"), trigger_us, run.duration_us)
                       and not is_active(run.select_events(sensor), start_us, run.duration_us)
                       for sensor in list_nodes(unit.name, "s"))
    return (failed_archives == set(ARCHIVES) and has_reporter
            and trigger_us + 1000 * run.settings["recorder"]["post_trigger_ms"] <= start_us)


def is_trigger_delayed(unit: UnitHistory, premise: Premise, sensor: str, trigger_us: float) -> bool:
    """Returns whether only sensors that were unhealthy or cut off for the whole ring reserve knew the trigger."""
    times_us = (trigger_us + cycle * CYCLE_US for cycle in range(1, RING_RESERVE_CYCLES))
    conditions = {premise.get_conditions(time_us, time_us) for time_us in times_us}
    are_reachable = {other: [other in item.healthy_nodes and item.has_path(other, sensor) for item in conditions]
                     for other in list_nodes(unit.name, "s") if other != sensor}
    reporters = {row["node"] for row in unit.run.records
                 if row["state"] == "complete" and float(row["trigger_us"]) == trigger_us}
    return (not all(map(any, are_reachable.values()))
            and not any(all(flags) for other, flags in are_reachable.items() if other in reporters))


def check_records(unit: UnitHistory, premise: Premise) -> Iterator[Violation]:
    run = unit.run
    rows = [row for row in run.records if row["node"] in list_nodes(unit.name, "s")]
    voltages = {unit.get_cycle(row): float(row["voltage_pu"]) for row in unit.machines}
    yield from check_triggers(unit, premise, rows, voltages)
    reference = WaveformReference(unit)
    for row in rows:
        trigger_us = float(row["trigger_us"])
        if row["state"] == "complete":
            if error := find_file_error(unit, row, reference):
                yield Violation("records", "false_complete", row["node"], trigger_us, f"{row['path']}: {error}")
        elif row["state"] == "lost":
            conditions = premise.get_conditions(trigger_us - 1000 * run.settings["recorder"]["pre_trigger_ms"],
                                                float(row["ended_us"]))
            are_available = [conditions.healthy_nodes.issuperset((row["node"], archive))
                             and conditions.are_connected(row["node"], archive) for archive in ARCHIVES]
            is_fault_free = any(are_available) if row["reason"] == "not_archived" else all(are_available)
            is_at_limit = row["reason"] == "spool_full" or (
                row["reason"] == "trigger_missed" and is_trigger_delayed(unit, premise, row["node"], trigger_us))
            if not row["reason"] or (is_fault_free and not is_at_limit):
                yield Violation("records", "unexplained_loss", row["node"], trigger_us, str(row))
        elif trigger_us + TRANSFER_TIMEOUT_US < run.duration_us or requires_not_archived(unit, trigger_us):
            yield Violation("records", "no_outcome", row["node"], trigger_us, str(row))
        else:
            yield Violation("records", "pending", row["node"], trigger_us, str(row), False, is_undecided=True)
