"""The executor answers a fault with an error while both followers are frozen. --control freezes only one."""

import signal

from harness.check import IS_CONTROL, run_check, wait_for_value
from harness.machines import start_cluster


def check_bug(_):
    cluster = start_cluster(options=["--set", "plant.unit_count=1", "--jobs", "1"])
    executor = wait_for_value(cluster.find_executor, "an executor")
    followers = [host for host in cluster.hosts if host is not executor]
    for host in followers[:1] if IS_CONTROL else followers:
        host.send_signal(signal.SIGSTOP)
    status, _ = executor.send_request("faults", {"type": "crash", "target": "u01.b1"}, timeout_s=60)
    for host in followers:
        host.send_signal(signal.SIGCONT)
    cluster.wait_until_serving()
    fault_count = executor.send_request("faults", timeout_s=60)[1]["total_count"]
    return status != 200 and fault_count > 0, f"the request got {status}; {fault_count} faults are active"


if __name__ == "__main__":
    run_check(check_bug)
