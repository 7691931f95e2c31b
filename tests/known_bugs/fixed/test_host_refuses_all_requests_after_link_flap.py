"""A host that clients have used while it was cut off must serve again after its link has flapped and is repaired."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from harness.check import IS_CONTROL, HarnessError, run_check, wait_for_value
from harness.machines import start_cluster

RECOVERY_TIMEOUT_S = 60
MAX_PENDING_COUNT = 4096


def get_last_audit_id(host):
    entries = host.send_request("audit?limit=1")[1].get("entries")
    return entries[0]["id"] if entries else 0


def check_bug(_):
    cluster = start_cluster(options=["--set", "plant.unit_count=1"])
    first, second, third = cluster.hosts
    write_count = 100 if IS_CONTROL else MAX_PENDING_COUNT + 200
    third.isolate_from_peers()
    time.sleep(2.5)
    with ThreadPoolExecutor(50) as pool:
        list(pool.map(lambda index: third.write_modbus_setpoint(1, 1.001, gateway=index % 2), range(write_count)))

    # The link returns for a moment. Dropping large incoming packets makes sure that host c does not catch up meanwhile.
    third.set_packet_filter(
        [f"ip saddr {peer.address} meta l4proto tcp meta length > 400 drop" for peer in (first, second)]
    )
    with contextlib.suppress(HarnessError):
        wait_for_value(
            lambda: get_last_audit_id(first) >= min(write_count, MAX_PENDING_COUNT), "host c's audit reports", 10, 0.01
        )
    third.isolate_from_peers()
    manifest_path = first.directory / "operator/replication/replica-s1/manifest-1"
    for _ in range(2):
        manifest = manifest_path.read_bytes()
        wait_for_value(lambda: manifest_path.read_bytes() != manifest, "the executor's next checkpoint", 90)
    time.sleep(1)
    third.set_packet_filter()

    def get_state():
        return first.send_request("status")[1].get("run", {"hosts": [{}]})["hosts"][-1].get("state")

    wait_for_value(lambda: get_state() == "follower", "host c to follow", 60, 0.5)
    try:
        wait_for_value(
            lambda: third.send_request("status", headers={"Max-Forwards": "0"})[0] == 200, "host c", RECOVERY_TIMEOUT_S,
            1,
        )
    except HarnessError:
        message = third.run_command("user", "list").stderr.strip()
        return (
            True,
            (
                f"{RECOVERY_TIMEOUT_S} s after it caught up, host c is a {get_state()} but refuses every request:"
                f" {message}"
            ),
        )
    return False, "host c serves again"


if __name__ == "__main__":
    run_check(check_bug)
