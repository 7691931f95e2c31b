"""`peerex up --placement`: of hosts that compute different states, only the minority exits."""

import subprocess

import pytest
from distributed_clients import advance_plant, wait_for_failover
from distributed_plant import SHARES_WITHOUT_RACKS, TIMEOUT_S, prepare_hosts, read_log
from program import LIBRARY_DIRECTORY, SOURCE_DIRECTORY, run_peerex, wait_until


@pytest.mark.parametrize("name", ["a", "c"], ids=["executor", "follower"])
def test_only_the_host_that_computes_another_state_exits(name):
    subprocess.run(["cc", "-shared", "-fPIC", f"-I{SOURCE_DIRECTORY}/include", '-DCONDITION=getenv("HAS_OTHER_LAW")',
                    "-DFAULT=state[0] += 1e-5", LIBRARY_DIRECTORY / "faulty_plugin.c", "-o", "law.so"], check=True)
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        hosts.scenario_arguments = ["--set", "regulator.plugin=law.so"]
        hosts.environments[name] = {"HAS_OTHER_LAW": "1"}
        hosts.start_hosts(*"abc")
        wait_until(lambda: any(process.poll() is not None for process in hosts.processes.values()), TIMEOUT_S)
        assert hosts.processes[name].poll() == 3 and "this host has computed another state" in read_log(name)
        wait_for_failover(hosts, name)
        # A host that repeats the run meets the outvoted checksums again.
        hosts.kill_host(name, loses_disk=True)
        hosts.environments = {}
        hosts.start_hosts(name)
        advance_plant(hosts, 1000, name)
        run_peerex("setpoint", "u01", 1.002, "--directory", name)
        assert [process.poll() for process in hosts.processes.values()] == [None] * 3
