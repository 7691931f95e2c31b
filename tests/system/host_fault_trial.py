"""Records real clients while the hosts of a running plant fail at random, and checks the record against each promise.

python3 tests/system/host_fault_trial.py DIRECTORY --faults 30 --seed 1
"""

import argparse
import csv
import json
import math
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from contextlib import redirect_stdout, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from background import is_process_alive, read_process_table, read_replay_events, read_report
from distributed_clients import (DistributedLoad, advance_plant, compute_replay_digest, connect_clients, stop_plant,
                                 wait_for_redundancy)
from distributed_plant import MAX_EPOCHS_PER_START, TIMEOUT_S, Hosts, prepare_hosts
from power_loss import drop_unsynced_writes, make_tracking_environment, mark_files_as_synced
from program import PROGRAM, build_library, run_peerex, wait_until
from running_plant import SHORT_RECORDS

from audit.setpoint_promise import check_recorded_replies

# After each of these, clients may wait for the failure timeout and this long.
MAX_HANDOVER_S = 3
TIMED_FAULTS = ["kill", "power_loss", "empty_disk", "old_disk", "old_snapshot", "freeze", "isolate", "drop_input",
                "drop_output", "terminate"]
FAULTS = [*TIMED_FAULTS, "hung_disk", "second_loss", "power_loss_on_all"]
# From a trigger of the reference plant to the middle of its transfers.
DUMP_DELAY_MS = 2500
NODES_PER_UNIT = 18
SERVICE_COUNT = 4


@dataclass
class FaultResult:
    name: str
    host: str
    was_executor: bool
    start_time: float
    end_time: float = 0
    max_wait_s: float = 0


class HostFaults:
    """Each start_ function returns the function that ends its fault."""

    def __init__(self, hosts: Hosts, seed: int) -> None:
        self.hosts = hosts
        self.generator = random.Random(seed)
        self.dropped_file_count = 0
        self.declaration_count = 0
        libraries = " ".join(map(build_library, ["unsynced_writes.c", "hung_sync.c"]))
        for name in hosts.addresses:
            hosts.environments[name] = {"LD_PRELOAD": libraries, **make_tracking_environment(name),
                                        "HUNG_SYNC_MARKER": str(Path(f"{name}.hung").resolve())}

    def start_fault(self, fault: str, name: str) -> Callable[[], object]:
        end_fault: Callable[[], object] = getattr(self, f"start_{fault}")(name)
        return end_fault

    def save_directory(self, name: str) -> None:
        """Keeps the directory of a killed host for a later fault. Its agreement is also linked, which preserves the
        file's identity as a snapshot does."""
        shutil.rmtree(f"{name}.old", ignore_errors=True)
        subprocess.run(["cp", "-a", name, f"{name}.old"], check=True)
        if (agreement := Path(name, "operator/replication/agreement")).exists():
            os.link(agreement, f"{name}.old/agreement.snapshot")

    def start_kill(self, name: str) -> Callable[[], object]:
        self.hosts.kill_host(name)
        if self.generator.random() < 0.5:
            self.save_directory(name)
        return lambda: self.hosts.start_hosts(name)

    def start_terminate(self, name: str) -> Callable[[], object]:
        self.hosts.processes[name].terminate()
        self.hosts.processes[name].wait(TIMEOUT_S)
        return self.start_kill(name)

    def start_power_loss(self, name: str) -> Callable[[], object]:
        self.hosts.kill_host(name, reboots=True)
        self.dropped_file_count += drop_unsynced_writes(name, self.generator)
        if not Path(f"{name}.old").exists():
            self.save_directory(name)
        return lambda: self.hosts.start_hosts(name)

    def start_empty_disk(self, name: str) -> Callable[[], object]:
        self.hosts.kill_host(name, loses_disk=True)
        return lambda: self.hosts.start_hosts(name)

    def start_old_disk(self, name: str, is_snapshot: bool = False) -> Callable[[], object]:
        self.hosts.kill_host(name, loses_disk=True, reboots=is_snapshot)
        Path(f"{name}.old").rename(name)
        if is_snapshot and (snapshot := Path(name, "agreement.snapshot")).exists():
            snapshot.rename(Path(name, "operator/replication/agreement"))
        Path(name, "agreement.snapshot").unlink(missing_ok=True)
        mark_files_as_synced(name)
        self.save_directory(name)
        return lambda: self.hosts.start_hosts(name)

    def start_old_snapshot(self, name: str) -> Callable[[], object]:
        return self.start_old_disk(name, is_snapshot=True)

    def start_freeze(self, name: str) -> Callable[[], object]:
        self.hosts.signal_host(name, signal.SIGSTOP)
        return lambda: self.hosts.signal_host(name, signal.SIGCONT)

    def start_isolate(self, name: str) -> Callable[[], object]:
        self.hosts.proxy.isolated_hosts = self.hosts.proxy.isolated_hosts | {name}
        return lambda: setattr(self.hosts.proxy, "isolated_hosts", self.hosts.proxy.isolated_hosts - {name})

    def start_drop_input(self, name: str) -> Callable[[], object]:
        self.hosts.proxy.unreachable_host = name
        return lambda: setattr(self.hosts.proxy, "unreachable_host", "")

    def start_drop_output(self, name: str) -> Callable[[], object]:
        self.hosts.proxy.mute_hosts = {name}
        return lambda: setattr(self.hosts.proxy, "mute_hosts", set())

    def start_hung_disk(self, name: str) -> Callable[[], object]:
        """The disk recovers by itself, or its host stops and loses power."""
        marker = Path(f"{name}.hung")
        marker.touch()
        if self.generator.random() < 0.6:
            return marker.unlink
        self.hosts.processes[name].wait(TIMEOUT_S)
        end_fault = self.start_power_loss(name)
        marker.unlink()
        return end_fault

    def start_second_loss(self, name: str) -> Callable[[], object]:
        """Another host fails during the handover. Only the first one can lose its disk."""
        first_fault = self.generator.choice(["power_loss", "empty_disk", "freeze", "isolate"])
        end_first = self.start_fault(first_fault, name)
        time.sleep(self.hosts.failure_timeout_ms / 1000 * self.generator.uniform(0.8, 1.6))
        other = self.generator.choice([other for other in self.hosts.addresses if other != name])
        second_fault = self.generator.choice(["power_loss", "freeze", "isolate"])
        end_second = self.start_fault(second_fault, other)

        def end_faults() -> None:
            for end_fault in self.generator.sample([end_first, end_second], 2):
                end_fault()
            # The disk of the rebooted host cannot be verified, so only one host of three is known to be current.
            if (first_fault, second_fault, len(self.hosts.addresses)) == ("empty_disk", "power_loss", 3):
                command = [str(PROGRAM), "declare-lost", name, "--directory", other]
                wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0, TIMEOUT_S)
                self.declaration_count += 1

        return end_faults

    def start_power_loss_on_all(self, _: str) -> Callable[[], object]:
        for name in self.hosts.addresses:
            self.hosts.signal_host(name, signal.SIGKILL)
        end_faults = [self.start_power_loss(name) for name in self.hosts.addresses]
        return lambda: [end_fault() for end_fault in end_faults]


def check_processes(hosts: Hosts, node_count: int) -> None:
    """Waits until the executor and the racks have a live process for each node."""
    def count_processes() -> int:
        executor = wait_for_redundancy(hosts)["run"]["simulator_host"]
        racks = [f"{name}/rack" for name, share in hosts.proxy.shares.items() if "racks" in share and name != executor]
        table = {node: process_id for directory in [*racks, executor]
                 for node, process_id in read_process_table(directory).items() if is_process_alive(process_id)}
        return len(set(table.values()))

    def has_all_processes() -> bool:
        # A table that a power loss has truncated is invalid until its host replaces it.
        with suppress(json.JSONDecodeError):
            return count_processes() == node_count
        return False

    wait_until(has_all_processes, TIMEOUT_S)


def apply_fault(faults: HostFaults, load: DistributedLoad, fault: str, is_in_dump: bool) -> FaultResult:
    """Starts with a plant that has every host, and returns once it has them again. In a dump, the executor fails."""
    hosts, generator = faults.hosts, faults.generator
    if is_in_dump:
        wait_for_redundancy(hosts)
        wait_until(lambda: load.trigger_record("u*"), TIMEOUT_S)
        advance_plant(hosts, DUMP_DELAY_MS)
    executor = wait_for_redundancy(hosts)["run"]["simulator_host"]
    name = executor if generator.random() < 0.7 or is_in_dump else generator.choice(list(hosts.addresses))
    if fault in ("old_disk", "old_snapshot") and not Path(f"{name}.old").exists():
        fault = "power_loss"
    result = FaultResult(fault, name, name == executor, time.monotonic())
    print(f"{time.strftime('%T')} at {load.plant.time_ms:.0f} ms: {fault} of {name}, executor {executor}", flush=True)
    end_fault = faults.start_fault(fault, name)
    # Half of the faults end around the failure timeout. In the others, the plant must continue without the host.
    time.sleep(hosts.failure_timeout_ms / 1000 * generator.uniform(0, 2))
    if fault in TIMED_FAULTS and (generator.random() < 0.5 or is_in_dump):
        advance_plant(hosts, 500, generator.choice([other for other in hosts.addresses if other != name]))
    end_fault()
    wait_for_redundancy(hosts)
    check_processes(hosts, NODES_PER_UNIT * len(load.units) + SERVICE_COUNT)
    advance_plant(hosts, generator.uniform(50, 500))
    end_time = time.monotonic()
    wait_until(lambda: min(load.clients.open_waits.copy().values(), default=end_time) >= end_time, TIMEOUT_S)
    result.end_time = time.monotonic()
    return result


def check_stopped_plant(hosts: Hosts, load: DistributedLoad, has_racks: bool, has_declaration: bool) -> list[str]:
    exit_status = stop_plant(hosts)
    reports = [read_report(name) for name in hosts.addresses]
    digests = {compute_replay_digest("a", 4), *(report["digest"] for report in reports)}
    rows = list(csv.DictReader(run_peerex("export", "replay", "setpoints").stdout.splitlines()))
    violations = [str(violation) for violation in check_recorded_replies(rows, load.record.attempts)]
    # The loss of two racks is beyond the premise.
    verdicts = {report["verdict"] for report in reports}
    expected_results = [({"pass"}, 3 if has_declaration else 0), *([({"outside"}, 1)] if has_racks else [])]
    if (verdicts, exit_status) not in expected_results:
        violations.append(f"the verdicts are {verdicts}, and `down` exits with {exit_status}")
    if len(digests) > 1:
        violations.append(f"the hosts and the replay have the digests {digests}")
    if not has_racks and any(event["type"] in ("crash", "pause", "disk_fault") for event in read_replay_events("a")):
        violations.append("the loss of a host without a rack became an event")
    return violations


def run_trial(hosts: Hosts, fault_names: list[str], seed: int, is_in_dump: bool = False, **load_options: Any
              ) -> dict[str, Any]:
    """Returns a summary, whose `violations` do not depend on the speed of the machine. `late_faults` do."""
    faults = HostFaults(hosts, seed)
    hosts.max_epoch_count += MAX_EPOCHS_PER_START * len(fault_names)
    hosts.start_hosts(*hosts.addresses)
    load = connect_clients(hosts, seed=seed, **load_options)
    with load.generate_load():
        results = [apply_fault(faults, load, fault, is_in_dump) for fault in fault_names]
    # The last second decides whether the machines have settled.
    advance_plant(hosts, 1500)
    summary: dict[str, Any] = load.summarize()
    summary["violations"] += check_stopped_plant(hosts, load, "racks" in "".join(hosts.proxy.shares.values()),
                                                 faults.declaration_count > 0)
    for result in results:
        result.max_wait_s = round(max((end - start for start, end in load.clients.waits
                                       if result.start_time < end <= result.end_time), default=0), 2)
    max_wait_s = hosts.failure_timeout_ms / 1000 + MAX_HANDOVER_S
    return {**summary, "host_faults": Counter(result.name for result in results),
            "executor_loss_count": sum(result.was_executor for result in results),
            "declaration_count": faults.declaration_count,
            "files_with_dropped_writes": faults.dropped_file_count,
            "max_wait_s": {name: max(result.max_wait_s for result in results if result.name == name)
                           for name in {result.name for result in results}},
            "late_faults": [(index, result.name, result.max_wait_s) for index, result in enumerate(results)
                            if result.name in TIMED_FAULTS and result.max_wait_s > max_wait_s]}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory, for the hosts' data and logs")
    parser.add_argument("--faults", type=int, default=30)
    parser.add_argument("--kinds", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--hosts", type=int, default=3, choices=range(3, 8))
    parser.add_argument("--racks", action="store_true", help="give the second to the fifth host a rack each")
    parser.add_argument("--units", type=int, default=2)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--clients", type=int, default=20)
    parser.add_argument("--speed", type=float, default=1, help="a slower plant lets a host catch up sooner")
    parser.add_argument("--dump", action="store_true", help="fail the executor while all units send whole records")
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True)
    os.chdir(arguments.directory)
    shares = {name: f"racks = [{index}]" if arguments.racks and index <= 4 else ""
              for index, name in enumerate("abcdefg"[:arguments.hosts])} | {"a": "stations = [1]"}
    fault_names = random.Random(arguments.seed).choices(arguments.kinds, k=arguments.faults)
    with open("trial.txt", "w") as output, redirect_stdout(output), prepare_hosts(shares) as hosts:
        hosts.plant_arguments = ["--set", f"plant.unit_count={arguments.units}", "--jobs", arguments.jobs,
                                 "--speed", arguments.speed, *([] if arguments.dump else SHORT_RECORDS)]
        summary = run_trial(hosts, fault_names, arguments.seed, arguments.dump, client_count=arguments.clients,
                            trigger_interval_ms=math.inf if arguments.dump else 1000)
    print(json.dumps({"seed": arguments.seed, **summary}))
    return 1 if summary["violations"] or summary["late_faults"] else 0


if __name__ == "__main__":
    sys.exit(main())
