"""`peerex up --placement` with the scenarios and addresses that an operator can give the hosts."""

import shutil
from pathlib import Path

import pytest
from distributed_clients import stop_plant, wait_for_redundancy
from distributed_plant import SHARES, SHARES_WITHOUT_RACKS, TIMEOUT_S, prepare_hosts, read_log, wait_for_log
from program import run_peerex, wait_until, write_scenario
from running_plant import start_plant
from stored_state import TINY_PLANT, start_all_hosts
from test_host_changes import accepts_connection

TRAFFIC = "plant.unit_count = 1\noperators.rate_per_s = 1\n"


@pytest.fixture
def hosts():
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as prepared_hosts:
        prepared_hosts.plant_arguments = TINY_PLANT
        yield prepared_hosts


def test_new_host_forgets_a_scenario_that_no_run_has_used(hosts):
    hosts.scenario_arguments = ["--set", "generator.h=4"]
    hosts.start_hosts("c")
    wait_for_log("c", "is running in")
    hosts.kill_host("c")
    hosts.scenario_arguments = []
    start_all_hosts(hosts)


@pytest.mark.parametrize("has_stored_rate", [False, True], ids=["present", "0.4.0"])
def test_restored_scenario_with_operators_starts_the_other_hosts(hosts, has_stored_rate):
    with start_plant(write_scenario(TRAFFIC), "--jobs", 1) as plant:
        plant.run_command("down")
    if has_stored_rate:
        Path("plant/operator/scenario.toml").write_text(TRAFFIC)
    run_peerex("backup", "plant.tar.zst", "--directory", "plant")
    run_peerex("restore", "plant.tar.zst", "--directory", "a")
    hosts.plant_arguments = ["--jobs", 1]
    hosts.scenario_arguments = [shutil.copy("a/operator/scenario.toml", "restored.toml")]
    hosts.start_hosts("b", "c")
    hosts.scenario_arguments = []
    hosts.start_hosts("a")
    wait_for_redundancy(hosts)


def test_run_with_operators_continues_without_its_scenario(hosts):
    hosts.scenario_arguments = [write_scenario(TRAFFIC)]
    start_all_hosts(hosts)
    for name in "abc":
        hosts.kill_host(name)
    hosts.scenario_arguments = []
    hosts.start_hosts(*"abc")
    assert wait_for_redundancy(hosts)["run"]["number"] == 1


def test_unit_can_be_added_after_down():
    with prepare_hosts(SHARES, uses_proxy=False) as hosts:
        hosts.plant_arguments = TINY_PLANT
        start_all_hosts(hosts)
        run_peerex("setpoint", "u01", 1.002, "--directory", "b")
        stop_plant(hosts)
        hosts.plant_arguments = ["--set", "plant.unit_count=2", "--jobs", 1]
        hosts.start_hosts(*SHARES)
        units = wait_for_redundancy(hosts)["units"]
        assert len(units) == 2 and units[0]["setpoint"]["value_pu"] == 1.002
        stop_plant(hosts)
        hosts.proxy.shares = {**SHARES, "b": SHARES["c"], "c": SHARES["b"]}
        hosts.start_hosts("b")
        assert hosts.processes["b"].wait(TIMEOUT_S) == 2 and "other hosts, nodes or assignments" in read_log("b")


def test_gateway_of_a_removed_host_moves_to_another_with_its_address(hosts):
    address = hosts.addresses["a"]
    hosts.addresses = dict.fromkeys("abc", address)
    hosts.scenario_arguments = ["--address", address]
    # A host that has not heard another takes that one's address from the placement file.
    hosts.start_hosts("a", "b")
    wait_until(lambda: all("is running in" in read_log(name) for name in "ab"), TIMEOUT_S)
    hosts.start_hosts("c")
    wait_for_redundancy(hosts)
    run_peerex("remove-host", "b", "--directory", "a")
    hosts.processes["b"].wait(TIMEOUT_S)
    wait_until(lambda: accepts_connection(address, hosts.http_port + 1), TIMEOUT_S)
    run_peerex("setpoint", "u01", 1.002, "--directory", "c")
