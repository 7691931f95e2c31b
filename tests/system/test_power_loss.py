"""What a command has confirmed survives a power loss right after it."""

import random
from contextlib import suppress
from pathlib import Path

import pytest
from audit_clients import Client, add_user
from distributed_clients import stop_plant, wait_for_redundancy
from distributed_plant import SHARES_WITHOUT_RACKS, prepare_hosts
from power_loss import drop_unsynced_writes, make_tracking_environment
from program import build_library
from running_plant import SMALL_PLANT, start_plant


class CompleteLoss(random.Random):
    """Makes drop_unsynced_writes() drop every unsynced change."""

    def random(self):
        return 0.99


def read_state_files(name):
    directory = Path(name, "operator")
    paths = [directory / "identity.json", *directory.glob("audit/*.log"), *directory.glob("settled.bin")]
    return {path: path.read_bytes() for path in paths}


def test_users_audit_log_and_identity_of_hosts_survive_a_power_loss_after_down():
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        hosts.start_hosts(*"abc")
        wait_for_redundancy(hosts)
        token = add_user("a", "ann", "viewer")
        stop_plant(hosts)
        # The second run copies the first one's files, and adds nothing that would sync them.
        library = build_library("unsynced_writes.c")
        hosts.environments = {name: {"LD_PRELOAD": library, **make_tracking_environment(name)} for name in "abc"}
        hosts.start_hosts(*"abc")
        wait_for_redundancy(hosts)
        stop_plant(hosts)
        for name in "abc":
            expected = read_state_files(name)
            drop_unsynced_writes(name, CompleteLoss())
            assert read_state_files(name) == expected
        hosts.start_hosts(*"abc")
        wait_for_redundancy(hosts)
        client = Client(f"{hosts.addresses['a']}:{hosts.http_port}", token)
        assert [entry["action"] for entry in client.list_entries()] == ["user_add"]


@pytest.mark.parametrize(("interface", "target"), [("command", "gateway1"), ("http", "gateway2"), ("http", "gateway1")])
def test_confirmed_crash_of_a_gateway_is_in_the_audit_log_after_a_power_loss(interface, target, monkeypatch):
    marker = Path("slow").resolve()
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", " ".join(map(build_library, ["unsynced_writes.c", "slow_sync.c"])))
        variables = {"SLOW_SYNC_MARKER": str(marker), "SLOW_SYNC_MS": "500", **make_tracking_environment("plant")}
        for name, value in variables.items():
            environment.setenv(name, value)
        with start_plant(*SMALL_PLANT) as plant:
            marker.touch()
            if interface == "command":
                plant.run_command("fault", "crash", target)
            else:
                # A gateway can crash before it has passed its own reply on.
                with suppress(*[ConnectionError] * (target == "gateway1")):
                    assert plant.send_request("faults", {"type": "crash", "target": target})[0] == 200
            plant.kill_processes()
    drop_unsynced_writes("plant", CompleteLoss())
    with start_plant("--jobs", 1) as plant:
        entries = Client(f"127.0.0.1:{plant.http_port}", plant.token).list_entries()
        assert [(entry["action"], entry["result"]) for entry in entries] == [("fault", "applied")]
