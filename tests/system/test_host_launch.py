"""One command starts all hosts: on this machine, or as the tasks of a Slurm job step."""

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
from program import PROGRAM, run_peerex, wait_until, write_scenario
from slurm_cluster import start_slurm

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


def test_slurm_tasks_take_their_placement_from_the_allocation():
    def run_tasks(*options, expected_status=0):
        with start_peerex("--nodes=2", "--ntasks=3", *options, PROGRAM, *COMMAND, program="srun",
                          env=environment) as process:
            return wait_for_exit(process, expected_status)

    with start_slurm() as environment:
        assert "plant.key" in run_tasks(expected_status=2)
        run_peerex("keygen", "plant.key")
        assert run_tasks("--distribution=cyclic", expected_status=2).count("--distribution=block") == 3
        run_tasks()
    assert read_report("run/host1")["digest"] == compute_inprocess_digest("scenario.toml")
    assert list(read_process_table("run/host3")) == ["u01.c2"]
