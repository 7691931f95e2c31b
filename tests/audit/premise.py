"""Health, paths and the premise of one unit, as step functions of true time."""

import bisect
import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from .evidence import ARCHIVES, CYCLE_US, GATEWAYS, Event, UnitHistory, list_nodes

RESUME_LIMIT_CYCLES = 10
RESTART_LIMIT_CYCLES = 100
NETWORK_FAULTS = ("link_down", "link_noise", "switch_reboot", "isolate")


@dataclass(frozen=True)
class Violation:
    """must_hold is false for a breach beyond the premise or at a physical limit, and for an undecided promise."""

    promise: str
    clause: str
    node: str
    time_us: float
    message: str
    must_hold: bool = True
    is_undecided: bool = False


@dataclass(frozen=True)
class Conditions:
    """What is true throughout an interval. A path is (LAN, source, destination)."""

    healthy_nodes: frozenset[str]
    paths: frozenset[tuple[str, str, str]]
    is_within_premise: bool

    def has_path(self, source: str, destination: str) -> bool:
        return ("a", source, destination) in self.paths or ("b", source, destination) in self.paths

    def are_connected(self, first: str, second: str) -> bool:
        return self.has_path(first, second) and self.has_path(second, first)


def group_consecutive(cycles: Iterable[int]) -> Iterator[range]:
    """Splits increasing integers into maximal ranges."""
    group = range(0)
    for cycle in cycles:
        if group and cycle != group.stop:
            yield group
            group = range(0)
        group = range(group.start if group else cycle, cycle + 1)
    if group:
        yield group


def list_ancestors(node: str, lan: str) -> list[tuple[str, str]]:
    """Returns each device from the node to the room switch, with the name of its link towards the room."""
    unit, _, member = node.partition(".")
    switches = [] if not member else [f"rack{member[1:]}"] if member[0] == "c" else [unit, "hall"]
    return [(node, f"{node}/{lan}"), *((f"{lan}.{name}", f"{lan}.{name}/up") for name in [*switches, "room"])]


def list_path_elements(lan: str, source: str, destination: str) -> set[tuple[str, str]]:
    """Returns the (name, direction) of each link, switch and pair of end points that a frame needs."""
    upward, downward = list_ancestors(source, lan), list_ancestors(destination, lan)
    common = [hop for hop in upward if hop in downward]
    elements = {(common[0][0], "in"), (f"{source}:{destination}", "out"), (f"{destination}:{source}", "in")}
    for hops, direction in ((upward, "out"), (downward, "in")):
        elements |= {(name, direction) for hop in hops if hop not in common for name in hop}
    return elements


class Premise:
    def __init__(self, unit: UnitHistory) -> None:
        self.unit = unit
        self.nodes = list_nodes(unit.name) + GATEWAYS + ARCHIVES
        self.path_elements = {(lan, source, destination): list_path_elements(lan, source, destination) for lan in "ab"
                              for source in self.nodes for destination in self.nodes if source != destination}
        used_elements = set().union(*self.path_elements.values())
        self.cuts = [(event.start_us, event.end_us, elements) for event in unit.run.events
                     if (elements := self.list_cut_elements(event) & used_elements)]
        self.outages = [(event.start_us, self.find_recovery_us(event), event.target)
                        for event in unit.run.events if event.target in self.nodes]
        self.changes_us = sorted({-math.inf, *(time for cut in self.cuts for time in cut[:2]),
                                  *(time for outage in self.outages for time in outage[:2])})
        self.cache: dict[tuple[int, int], Conditions] = {}

    def list_cut_elements(self, event: Event) -> set[tuple[str, str]]:
        parameters = event.parameters
        drops_frames = parameters.get("loss_ratio") or parameters.get("corrupt_ratio")
        if event.type not in NETWORK_FAULTS or (event.type == "link_noise" and not drops_frames):
            return set()
        names = [event.target]
        if "from" in parameters:
            others = self.unit.run.expand_event({"type": "isolate", "at_ms": 0, "target": parameters["from"]})
            names = [f"{event.target}:{other.target}" for other in others]
        return {(name, direction) for name in names for direction in ("in", "out")
                if parameters.get("direction", "both") in (direction, "both")}

    def find_recovery_us(self, event: Event) -> float:
        """Returns when the target has rejoined after the event, or its time to rejoin has passed."""
        end_us: float = event.end_us + event.parameters.get("delay_us", 0)
        limit_us = end_us + CYCLE_US * (RESTART_LIMIT_CYCLES if event.type == "crash" else RESUME_LIMIT_CYCLES)
        rows = self.unit.node_rows.get(event.target, [])
        # A row within one cycle of the end still stems from inputs of the faulted interval.
        index = bisect.bisect(rows, end_us + CYCLE_US, key=lambda row: float(row["time_us"]))
        for row in rows[index:index + RESTART_LIMIT_CYCLES]:
            if row["command"] and row.get("held") != "1":
                return min(limit_us, float(row["time_us"]))
        return limit_us

    def compute_conditions(self, time_us: float) -> Conditions:
        unhealthy = {node for start_us, end_us, node in self.outages if start_us <= time_us < end_us}
        cut = {element for start, end, elements in self.cuts if start <= time_us < end for element in elements}
        paths = frozenset(path for path, elements in self.path_elements.items() if cut.isdisjoint(elements))
        members = set(list_nodes(self.unit.name)) - unhealthy
        is_redundant = all(len(unhealthy.intersection(list_nodes(self.unit.name, role))) <= 1 for role in "csb")
        is_connected = all(("a", source, destination) in paths or ("b", source, destination) in paths
                           for source in members for destination in members - {source})
        return Conditions(frozenset(self.nodes) - unhealthy, paths, is_redundant and is_connected)

    def intersect_segments(self, first: int, last: int) -> Conditions:
        if (first, last) not in self.cache:
            if first == last:
                self.cache[first, last] = self.compute_conditions(self.changes_us[first])
            else:
                parts = [self.intersect_segments(index, index) for index in range(first, last + 1)]
                self.cache[first, last] = Conditions(frozenset.intersection(*(part.healthy_nodes for part in parts)),
                                                     frozenset.intersection(*(part.paths for part in parts)),
                                                     all(part.is_within_premise for part in parts))
        return self.cache[first, last]

    def get_conditions(self, start_us: float, end_us: float) -> Conditions:
        return self.intersect_segments(bisect.bisect(self.changes_us, start_us) - 1,
                                       bisect.bisect(self.changes_us, end_us) - 1)

    def holds_during(self, start_us: float, end_us: float) -> bool:
        return self.get_conditions(start_us, end_us).is_within_premise
