"""The promises about the control loop: deadline, freshness, order, rejoin and liveness."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from .evidence import CYCLE_US, Event, Row, UnitHistory, is_active, list_nodes
from .premise import RESTART_LIMIT_CYCLES, RESUME_LIMIT_CYCLES, Conditions, Premise, Violation, group_consecutive

DEADLINE_US = 400
MAX_SAMPLE_AGE_CYCLES = 2
MATCH_TOLERANCE = 0.002
START_LIMIT_CYCLES = 200
DETECTION_LIMIT_US = 20 * CYCLE_US
CONTROL_FLOWS = {("s", "c"), ("c", "c"), ("c", "b")}
# A long lease of 175 cycles, renewed every 52, outlasts any shorter outage.
PROBED_OUTAGE_CYCLES = 100
# The round trip of a probe with the default timing.background_poll_us.
PROBE_CYCLES = 6


def list_alarm_intervals(unit: UnitHistory, alarm: str, subject: str) -> list[Event]:
    """Returns the intervals in which the alarm was active; each one's target is its observer."""
    intervals = []
    active: dict[str, Event] = {}
    for row in unit.run.alarms:
        if (row["alarm"], row["subject"]) == (alarm, subject):
            if row["observer"] in active:
                active.pop(row["observer"]).end_us = float(row["time_us"])
            if row["active"] == "1":
                intervals.append(Event(alarm, row["observer"], float(row["time_us"]), math.inf, {}))
                active[row["observer"]] = intervals[-1]
    return intervals


def count_required_deliveries(unit_name: str, conditions: Conditions, publishers: tuple[str, ...]) -> int:
    pairs = [*itertools.product(list_nodes(unit_name, "sc"), list_nodes(unit_name, "c")),
             *itertools.product(publishers, list_nodes(unit_name, "b"))]
    return sum(conditions.healthy_nodes.issuperset(pair) and conditions.has_path(*pair) for pair in pairs)


def check_deadline(unit: UnitHistory, premise: Premise) -> Iterator[Violation]:
    rows = {unit.get_cycle(row): row for row in unit.deliveries}
    commands = unit.index_commands()
    failures = defaultdict(list)
    for failure in unit.delivery_failures:
        failures[unit.get_cycle(failure)].append(failure)
    required_counts: dict[tuple[Conditions, tuple[str, ...]], int] = {}
    for cycle in unit.list_service_cycles():
        time_us = unit.get_time_us(cycle)
        conditions = premise.get_conditions(time_us - CYCLE_US, time_us + CYCLE_US)
        key = (conditions, tuple(node for node in commands if cycle in commands[node]))
        if key not in required_counts:
            required_counts[key] = count_required_deliveries(unit.name, *key)
        row = rows.get(cycle)
        # The table also counts the messages of faulted nodes, so each shortfall must be itemised as a failure.
        if (row is None or int(row["delivered_count"]) < required_counts[key]
                or int(row["expected_count"]) - int(row["delivered_count"]) > len(failures[cycle])
                or (float(row["max_latency_us"] or 0) > DEADLINE_US and not failures[cycle])):
            message = f"at least {required_counts[key]} timely deliveries are required: {row}"
            yield Violation("deadline", "count", unit.name, time_us, message, conditions.is_within_premise)
        for failure in failures[cycle]:
            sent_us, pair = float(failure["time_us"]), (failure["sender"], failure["receiver"])
            conditions = premise.get_conditions(sent_us, sent_us + DEADLINE_US)
            if conditions.healthy_nodes.issuperset(pair) and (failure["latency_us"] or conditions.has_path(*pair)):
                yield Violation("deadline", "late" if failure["latency_us"] else "lost", pair[1], sent_us,
                                str(failure), conditions.is_within_premise)


def check_publication(unit: UnitHistory, premise: Premise) -> Iterator[Violation]:
    """A unit that publishes no command has no late one, but does not meet the deadline."""
    commanded = {cycle for rows in unit.index_commands().values() for cycle in rows}
    for group in group_consecutive(cycle for cycle in range(unit.list_service_cycles().stop) if cycle not in commanded):
        limit = START_LIMIT_CYCLES if group.start == 0 else MAX_SAMPLE_AGE_CYCLES
        if len(group) > limit and premise.holds_during(unit.get_time_us(group.start - RESUME_LIMIT_CYCLES),
                                                       unit.get_time_us(group[limit])):
            yield Violation("deadline", "not_sent", unit.name, unit.get_time_us(group.start), f"{len(group)} cycles")


def check_freshness(unit: UnitHistory, premise: Premise) -> Iterator[Violation]:
    """Every miss is a violation. Misses that begin beyond the premise must end within the time to resume."""
    service_cycles = unit.list_service_cycles()
    for bridge in list_nodes(unit.name, "b"):
        applied = {unit.get_cycle(row) for row in unit.node_rows[bridge] if row["held"] == "0"}
        misses = (cycle for cycle in service_cycles if cycle not in applied
                  and bridge in premise.get_conditions(unit.get_time_us(cycle - 1),
                                                       unit.get_time_us(cycle) + 1).healthy_nodes)
        for group in group_consecutive(misses):
            start_us, end_us = unit.get_time_us(group[0]), unit.get_time_us(group[-1])
            # The misses can have begun while the bridge was unhealthy.
            first_miss = max((cycle + 1 for cycle in applied if cycle < group[0]), default=group[0])
            must_hold = (premise.holds_during(unit.get_time_us(first_miss - MAX_SAMPLE_AGE_CYCLES), start_us)
                         or premise.holds_during(end_us - RESUME_LIMIT_CYCLES * CYCLE_US, end_us))
            yield Violation("freshness", "missed", bridge, start_us, f"{len(group)} consecutive misses", must_hold)


def check_bridge_order(unit: UnitHistory, bridge: str, published: set[tuple[str, str]]) -> Iterator[Violation]:
    timing = unit.run.settings["timing"]
    clock_faults = unit.run.select_events(bridge, "clock_error")
    crashes = unit.run.select_events(bridge, "crash")
    stops = unit.run.select_events(bridge, "crash", "pause")
    alarms = list_alarm_intervals(unit, "bridge_holding", bridge)
    last_command_cycle = -math.inf
    previous: Row | None = None
    cycles_since_boot = 0
    for row in unit.node_rows[bridge]:
        time_us, cycle = float(row["time_us"]), unit.get_cycle(row)
        if previous and is_active(crashes, float(previous["time_us"]), time_us):
            previous = None
        cycles_since_boot = cycles_since_boot + 1 if previous else 0
        if not is_active(clock_faults, time_us - CYCLE_US, time_us):
            clauses = {"fired_late": abs(time_us - unit.get_time_us(cycle)) > timing["clock_error_us"] + 0.01
                       or is_active(stops, time_us, time_us)}
            if row["held"] == "1":
                # A bridge that has just booted has no value to hold, and has its time to rejoin.
                is_booting = not row["command"] and cycles_since_boot <= RESTART_LIMIT_CYCLES
                clauses["hold_without_alarm"] = not is_booting and not is_active(alarms, time_us, time_us)
                if previous:
                    clauses["hold_changed_value"] = row["command"] != previous["command"]
            else:
                sample_age = cycle + timing["first_cycle"] - int(row["sample_cycle"])
                clauses["stale_sample"] = not 1 <= sample_age <= MAX_SAMPLE_AGE_CYCLES
                clauses["out_of_order"] = int(row["command_cycle"]) <= last_command_cycle
                clauses["unpublished_value"] = (cycle >= MAX_SAMPLE_AGE_CYCLES
                                                and (row["command_cycle"], row["command"]) not in published)
                last_command_cycle = max(last_command_cycle, int(row["command_cycle"]))
            yield from (Violation("order", name, bridge, time_us, str(row)) for name in clauses if clauses[name])
        previous = row


def check_order(unit: UnitHistory, premise: Premise) -> Iterator[Violation]:
    published = {(row["cycle"], row["command"]) for node in list_nodes(unit.name, "c") for row in unit.node_rows[node]}
    for node, rows in unit.index_commands().items():
        for event in unit.run.select_events(node, "wrong_output"):
            if not premise.holds_during(event.start_us, event.end_us):
                published |= {(row["cycle"], f"{event.parameters['value_pu']:g}") for row in rows.values()}
    for bridge in list_nodes(unit.name, "b"):
        yield from check_bridge_order(unit, bridge, published)


def matches_peer(row: Row, peer_row: Row, previous_peer_row: Row) -> bool:
    """A setpoint may reach two controllers in adjacent cycles, so the peer's previous version is the lower bound."""
    return (int(row["setpoint_version"]) >= int(previous_peer_row["setpoint_version"])
            and abs(float(row["integrator"]) - float(peer_row["integrator"])) <= MATCH_TOLERANCE)


def matches_components(states: dict[tuple[str, str], Row], own: tuple[Row, Row], peer: tuple[Row, Row]) -> bool:
    """own and peer are the rows of the first command's cycle and the one before. A missing state matches nothing."""
    # A joiner learns setpoints from its peers' previous cycle, so it lacks one that reaches them in this cycle.
    # It can also apply a newer one from its own disk, which they learn only from its first command.
    version, previous_version, peer_version, previous_peer_version = (
        int(row["setpoint_version"]) for row in (*own, *peer))
    age = int(version == previous_peer_version != peer_version
              or version > peer_version == previous_peer_version == previous_version)
    state, peer_state = (states.get((rows[age]["node"], rows[age]["time_us"])) for rows in (own, peer))
    return state is not None and peer_state is not None and all(
        abs(float(state[name]) - float(peer_state[name])) <= MATCH_TOLERANCE
        for name in state if name.startswith("state_"))


def check_rejoin_safety(unit: UnitHistory, premise: Premise) -> Iterator[Violation]:
    """A peer counts as driving if it has a path to the joiner or a bridge, or its state crossed a lossy one."""
    commands = unit.index_commands()
    states = {(row["node"], row["time_us"]): row for row in unit.regulators}
    for node, rows in commands.items():
        # A clock step also leaves a gap in true cycles, but no regulators row. History version 1 has none at all.
        joins = {row["time_us"]: (row, previous) for previous, row in itertools.pairwise(unit.node_rows[node])
                 if states and (not previous["command"] or int(row["cycle"]) != int(previous["cycle"]) + 1)}
        for cycle, row in rows.items():
            if row["state"] != "driving":
                yield Violation("rejoin", "command_while_joining", node, float(row["time_us"]), str(row))
            if cycle - 1 not in rows:
                conditions = premise.get_conditions(unit.get_time_us(cycle - 1), unit.get_time_us(cycle))
                peers = [(peer[cycle], peer[cycle - 1]) for name, peer in commands.items()
                         if cycle in peer and cycle - 1 in peer
                         and (any(conditions.has_path(name, other) for other in [node, *list_nodes(unit.name, "b")])
                              or int(row["peer_mask"]) >> list(commands).index(name) & 1)]
                if peers and not any(matches_peer(row, *peer) for peer in peers):
                    yield Violation("rejoin", "state_mismatch", node, float(row["time_us"]), f"{row}; {peers[0][0]}")
                join = joins.get(row["time_us"])
                if peers and join and not any(matches_components(states, join, peer) for peer in peers):
                    yield Violation("rejoin", "component_mismatch", node, float(row["time_us"]),
                                    f"{row}; {peers[0][0]}")


def check_rejoin_progress(unit: UnitHistory, premise: Premise) -> Iterator[Violation]:
    commands = unit.index_commands()
    service_cycles = unit.list_service_cycles()

    def can_rejoin(node: str, faults: list[Event], cycle: int) -> bool:
        interval_us = unit.get_time_us(cycle), unit.get_time_us(cycle + 1)
        conditions = premise.get_conditions(*interval_us)
        reachable = {other for other in conditions.healthy_nodes if conditions.are_connected(node, other)}
        return (not is_active(faults, *interval_us) and not reachable.isdisjoint(list_nodes(unit.name, "s"))
                and any(cycle in commands.get(peer, {}) for peer in reachable))

    for node, rows in commands.items():
        faults = [event for event in unit.run.select_events(node) if event.type != "isolate"]
        crashes = unit.run.select_events(node, "crash")
        for gap in group_consecutive(cycle for cycle in service_cycles if cycle not in rows):
            has_booted = (is_active(crashes, unit.get_time_us(gap.start - 1), unit.get_time_us(gap.stop))
                          or (unit.run.is_cold_start and gap.start == service_cycles.start))
            for group in group_consecutive(cycle for cycle in gap if can_rejoin(node, faults, cycle)):
                if len(group) > (RESTART_LIMIT_CYCLES if has_booted else RESUME_LIMIT_CYCLES):
                    message = f"no command for {len(group)} cycles with a reachable driving peer"
                    yield Violation("rejoin", "slow_rejoin", node, unit.get_time_us(group.start), message,
                                    premise.holds_during(unit.get_time_us(group[-1]), unit.get_time_us(group[-1])))


def is_heard(premise: Premise, subject: str, alarm: Event) -> bool:
    """Returns whether the observer could know at the start of its alarm that the subject was alive."""
    def is_reachable(first_cycle: int, last_cycle: int) -> bool:
        conditions = premise.get_conditions(alarm.start_us - first_cycle * CYCLE_US,
                                            alarm.start_us - last_cycle * CYCLE_US)
        return subject in conditions.healthy_nodes and conditions.has_path(subject, alarm.target)

    # An observer that gets no control frames from the subject learns of its return only by a probe's round trip.
    roles = tuple(node.partition(".")[2][:1] for node in (subject, alarm.target))
    needs_probe = roles not in CONTROL_FLOWS and not any(
        is_reachable(cycle, cycle) for cycle in range(PROBE_CYCLES, PROBE_CYCLES + PROBED_OUTAGE_CYCLES))
    return is_reachable(2, 0) and not needs_probe


def check_liveness(unit: UnitHistory, premise: Premise) -> Iterator[Violation]:
    for subject in premise.nodes:
        for alarm in list_alarm_intervals(unit, "node_dead", subject):
            if is_heard(premise, subject, alarm):
                must_hold = premise.holds_during(alarm.start_us - RESUME_LIMIT_CYCLES * CYCLE_US, alarm.start_us)
                yield Violation("liveness", "false_death", subject, alarm.start_us, f"by {alarm.target}", must_hold)
    controllers = list_nodes(unit.name, "c")
    for subject in controllers:
        alarms = list_alarm_intervals(unit, "node_dead", subject)
        for event in unit.run.select_events(subject, "crash", "pause"):
            limit_us = event.start_us + DETECTION_LIMIT_US
            if limit_us < min(event.end_us, unit.run.duration_us) and not is_active(alarms, event.start_us, limit_us):
                yield Violation("liveness", "undetected_death", subject, event.start_us, f"after a {event.type}",
                                premise.holds_during(event.start_us, limit_us))
