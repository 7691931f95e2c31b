"""A kill, or an error of any file-system call, during a start, an upgrade or `down` loses none of a plant's data."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from distributed_clients import stop_plant, wait_for_run, wait_for_states
from distributed_plant import SHARES, SHARES_WITHOUT_RACKS, TIMEOUT_S, has_live_process, prepare_hosts
from file_faults import run_with_file_faults
from ports import find_free_ports
from program import FIXTURE_DIRECTORY, PROGRAM, run_peerex, wait_until
from running_plant import start_plant
from stored_state import (TINY_PLANT, check_all_hosts, check_content, read_content, unpack_fixture,
                          verify_stored_files)
from test_host_upgrade import read_record_files

SHARD_COUNT = 8
shards = pytest.mark.parametrize("shard", range(SHARD_COUNT))


def run_command(*arguments):
    """The plant may end at any time, so any exit status is possible."""
    return subprocess.run([PROGRAM, *map(str, arguments)], capture_output=True, timeout=TIMEOUT_S).returncode


def restart_one_machine(fault):
    token, expected = unpack_fixture("plant_of_release_0_4_0")
    port = find_free_ports(4)
    arguments = [*TINY_PLANT, "--http-port", port, "--modbus-port", port + 2]
    with open("up.txt", "w") as log, subprocess.Popen(
            [PROGRAM, "up", *map(str, arguments), "--directory", "plant", "--foreground"], stdout=log, stderr=log,
            start_new_session=True, env={**os.environ, **fault.make_environment("plant")}) as process:
        try:
            wait_until(lambda: process.poll() is not None or "Console:" in Path("up.txt").read_text(), TIMEOUT_S)
            run_command("down", "--directory", "plant")
            process.wait(TIMEOUT_S)
        finally:
            if process.returncode is None:
                os.killpg(process.pid, signal.SIGKILL)
    wait_until(lambda: not has_live_process(process.pid), TIMEOUT_S)
    with start_plant(*arguments):
        check_content(read_content(f"http://127.0.0.1:{port}", token), expected)
    verify_stored_files("plant")


def start_hosts_with_fault(hosts, name, fault):
    """Returns once all hosts serve again, after the fault of host `name` during their start or else during `down`."""
    def wait_for_hosts():
        def is_ready():
            for host, process in list(hosts.processes.items()):
                if process.poll() is not None:
                    assert fault.has_occurred() and host == name and hosts.environments.pop(name)
                    hosts.kill_host(name)
                    hosts.start_hosts(name)
            return all(hosts.fetch_status(host, 5) for host in hosts.processes)

        wait_until(is_ready, TIMEOUT_S)

    hosts.environments[name] = fault.make_environment(name)
    hosts.start_hosts(*hosts.addresses)
    wait_for_hosts()
    if not fault.has_occurred():
        stop_plant(hosts)
    elif name in hosts.environments:
        # The host may still end because of its fault. What it has stored must not depend on when it does.
        hosts.kill_host(name)
    hosts.environments.clear()
    hosts.start_hosts(*(host for host in hosts.addresses
                        if host not in hosts.processes or hosts.processes[host].poll() is not None))
    wait_for_hosts()


def check_hosts(hosts, token, expected):
    check_all_hosts(hosts, token, expected)
    stop_plant(hosts)
    for name in hosts.addresses:
        verify_stored_files(name)


def start_next_run(name, fault):
    token, expected = unpack_fixture("hosts_of_release_0_4_0")
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        hosts.plant_arguments = TINY_PLANT
        start_hosts_with_fault(hosts, name, fault)
        check_hosts(hosts, token, expected)


def start_from_backup(fault):
    token, expected = unpack_fixture("plant_of_release_0_4_0")
    run_peerex("backup", "plant.tar.zst", "--directory", "plant")
    run_peerex("restore", "plant.tar.zst", "--directory", "a")
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        hosts.plant_arguments = TINY_PLANT
        start_hosts_with_fault(hosts, "a", fault)
        check_hosts(hosts, token, expected)


def upgrade_shares(name, fault):
    shutil.unpack_archive(FIXTURE_DIRECTORY / "hosts_of_release_0_2_0.tar.xz")
    record_files = read_record_files("d/nodes/archive1", "c/nodes/archive2")
    with prepare_hosts(SHARES, uses_proxy=False) as hosts:
        start_hosts_with_fault(hosts, name, fault)
        load = wait_for_run(hosts, 2, 0)
        assert load.wait_for_document("units/u02/setpoint")["value_pu"] == 1.002
        wait_for_states(load, ["complete"] * 6)
        stop_plant(hosts)
    for host in SHARES:
        assert read_record_files(f"{host}/nodes/archive1", f"{host}/nodes/archive2") == record_files
        verify_stored_files(host)


@shards
def test_restart_on_one_machine(shard):
    run_with_file_faults(restart_one_machine, shard, SHARD_COUNT, 2)


@shards
@pytest.mark.parametrize("name", ["a", "c"], ids=["executor", "follower"])
def test_next_run_on_three_hosts(name, shard):
    run_with_file_faults(lambda fault: start_next_run(name, fault), shard, SHARD_COUNT, 16)


@shards
def test_first_start_from_a_backup(shard):
    run_with_file_faults(start_from_backup, shard, SHARD_COUNT, 32)


@shards
@pytest.mark.parametrize("name", ["a", "d"], ids=["executor", "archive"])
def test_upgrade_of_shares(name, shard):
    run_with_file_faults(lambda fault: upgrade_shares(name, fault), shard, SHARD_COUNT, 32)
