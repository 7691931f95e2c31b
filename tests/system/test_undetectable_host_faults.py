"""Faults of hosts that leave no trace in the plant. journal/bugs has the argument for each."""

import json
import subprocess
from pathlib import Path

import pytest
from background import read_report
from distributed_clients import advance_plant, read_verdict, stop_plant
from distributed_plant import SHARES_WITHOUT_RACKS, TIMEOUT_S, prepare_hosts
from host_proxy import start_proxy
from program import LIBRARY_DIRECTORY, SOURCE_DIRECTORY, run_peerex, wait_until, write_scenario
from stored_state import TINY_PLANT, start_all_hosts
from test_distributed_rollback import restore_directory, save_directory


class UnnoticedFaultError(Exception):
    """The plant has passed although it has lost or changed a result."""


@pytest.mark.xfail(strict=True, raises=UnnoticedFaultError, reason="known issue")
def test_rollback_of_every_disk_with_an_input_is_noticed():
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        hosts.plant_arguments = TINY_PLANT
        start_all_hosts(hosts)
        for name in "abc":
            hosts.kill_host(name)
            save_directory(hosts, name, is_snapshot=True)
        start_all_hosts(hosts)
        run_peerex("setpoint", "u01", 1.002, "--directory", "b")
        for name in "abc":
            hosts.kill_host(name, reboots=True)
        for name in "abc":
            restore_directory(name)
        start_all_hosts(hosts)
        value_pu = advance_plant(hosts, 1500)["units"][0]["setpoint"]["value_pu"]
        stop_plant(hosts)
        if value_pu != 1.002 and read_verdict("b") == "pass":
            raise UnnoticedFaultError(f"the setpoint is {value_pu}")


@pytest.mark.xfail(strict=True, raises=UnnoticedFaultError, reason="known issue")
def test_host_that_computed_differently_before_its_checkpoint_is_noticed(monkeypatch):
    subprocess.run(["cc", "-shared", "-fPIC", f"-I{SOURCE_DIRECTORY}/include", '-DCONDITION=getenv("HAS_OTHER_LAW")',
                    "-DFAULT=state[0] += 1e-7", LIBRARY_DIRECTORY / "faulty_plugin.c", "-o", "law.so"], check=True)
    write_scenario('duration_ms = 3000\nplant.unit_count = 1\nregulator.plugin = "law.so"\n')
    arguments = ("--runtime", "inprocess", "--allow-plugins", "--speed", 1, "--checkpoint-interval-ms", 500)
    with start_proxy(SHARES_WITHOUT_RACKS) as proxy, proxy.start_hosts(*arguments, names="bc") as processes:
        monkeypatch.setenv("HAS_OTHER_LAW", "1")
        with proxy.start_host("a", *arguments) as first_process:
            wait_until(Path("b/recovery/replica-s1/manifest-1").exists, TIMEOUT_S)
            first_process.kill()
        monkeypatch.delenv("HAS_OTHER_LAW")
        for process in processes.values():
            process.wait(TIMEOUT_S)
    report = json.loads(next(Path().glob("[bc]/report.json")).read_text())
    run_peerex("run", "scenario.toml", "--runtime", "inprocess", "--allow-plugins", "--output", "reference")
    if report["verdict"] == "pass" and report["digest"] != read_report("reference")["digest"]:
        raise UnnoticedFaultError("the run has passed with another digest than on one machine")
