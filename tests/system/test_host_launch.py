"""One command starts all hosts: on this machine, or as the tasks of a Slurm job step."""

import os
from contextlib import ExitStack
from pathlib import Path

import pytest
from background import (
    compute_inprocess_digest,
    is_process_alive,
    read_process_table,
    read_report,
    start_peerex,
    wait_for_exit,
)
from program import run_peerex, wait_until, write_scenario

COMMAND = ("host", "scenario.toml", "--output", "run", "--jobs", 1)
PLACEMENT = 'host = [{name = "rack", racks = [3]}, {name = "simulator", stations = [1]}]'


@pytest.fixture(autouse=True)
def write_small_scenario(enter_temporary_directory):
    write_scenario("duration_ms = 100\nplant.unit_count = 1")


def test_local_hosts_get_a_rack_each_and_never_replace_a_run_without_force():
    assert "Verdict: pass" in run_peerex(*COMMAND, "--local", 5).stdout
    assert read_report("run/host1")["digest"] == compute_inprocess_digest("scenario.toml")
    assert [list(read_process_table(f"run/host{rack + 1}")) for rack in (1, 4)] == [["u01.c1"], ["u01.c4"]]
    assert "--force" in run_peerex(*COMMAND, "--local", 5, expected_status=2).stderr
    run_peerex(*COMMAND, "--local", 5, "--force")


@pytest.mark.parametrize("host_count", [2, 4])
def test_local_hosts_share_a_cascade(host_count):
    write_scenario("duration_ms = 100\nplant = {unit_count = 1, station_count = 3}")
    run_peerex(*COMMAND, "--local", host_count)
    expected_digest = compute_inprocess_digest("scenario.toml")
    assert read_report("run/host1")["digest"] == read_report("run/host2")["digest"] == expected_digest


def test_local_hosts_take_their_shares_from_a_placement_without_addresses():
    run_peerex(*COMMAND, "--local", 2, "--placement", write_scenario(PLACEMENT, "placement.toml"))
    assert read_report("run/simulator")["hosts"][0]["name"] == "rack"
    assert list(read_process_table("run/rack")) == ["u01.c3"]


def test_local_hosts_end_with_their_launcher():
    with start_peerex(*COMMAND, "--local", 2, "--set", "duration_ms=600000") as launcher:
        tables = [wait_until(lambda: read_process_table(f"run/{name}")) for name in ("host1", "host2")]
        launcher.kill()
        wait_until(lambda: not any(is_process_alive(process_id) for table in tables for process_id in table.values()))


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        ((), "give --placement and --name, or --local"),
        (("--local", 6), "5 in all"),
        (("--local", 2, "--name", "rack"), "excludes --name"),
        (("--local", 3, "--placement", "placement.toml"), "has 2 hosts, but 3 were started"),
    ],
)
def test_invalid_launch_is_refused(arguments, expected_message):
    write_scenario(PLACEMENT, "placement.toml")
    assert expected_message in run_peerex(*COMMAND, *arguments, expected_status=2).stderr
    assert not Path("run").exists()


def start_slurm_task(task, node):
    """Starts one of three tasks on two nodes, with the variables and the `scontrol` output of Slurm 22.05."""
    process_id = os.getpid()
    suffix = f"{process_id >> 8 & 255}.{process_id & 255}"
    addresses = {"n9": f"127.{128 + (process_id >> 16)}.{suffix}", "n10": f"127.{192 + (process_id >> 16)}.{suffix}"}
    if not (scontrol := Path("scontrol")).exists():
        lines = "".join(f"NodeName={name} CPUTot=8 NodeAddr={text} Port=6818\n" for name, text in addresses.items())
        scontrol.write_text(f"#!/bin/sh\n[ \"$*\" = '--oneliner show node n[9-10]' ] && printf '{lines}'\n")
        scontrol.chmod(0o755)
    variables = dict(STEP_NODELIST="n[9-10]", STEP_TASKS_PER_NODE="2,1(x1)", JOB_ID=7, PROCID=task, NODEID=node)
    environment = {f"SLURM_{name}": str(value) for name, value in variables.items()}
    return start_peerex(*COMMAND, env={**os.environ, **environment, "PATH": f"{Path.cwd()}:{os.environ['PATH']}"})


def test_slurm_tasks_take_their_placement_from_the_allocation():
    run_peerex("keygen", "plant.key")
    with ExitStack() as stack:
        for process in [stack.enter_context(start_slurm_task(task, node)) for task, node in enumerate([0, 0, 1])]:
            wait_for_exit(process)
    assert read_report("run/host1")["digest"] == compute_inprocess_digest("scenario.toml")
    assert list(read_process_table("run/host3")) == ["u01.c2"]


@pytest.mark.parametrize(("node", "expected_message"), [(1, "--distribution=block"), (0, "plant.key")])
def test_slurm_task_refuses_a_cyclic_distribution_and_a_missing_key(node, expected_message):
    with start_slurm_task(1, node) as process:
        assert expected_message in wait_for_exit(process, expected_status=2)
