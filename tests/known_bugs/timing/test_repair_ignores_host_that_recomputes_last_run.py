"""A host with an outdated volume must not start the next run while a live host can still compute the last one's end.

Host c is killed just before `down`, host b gets a new disk, and host a's volume has the state of the run before.
With --control, host c is not killed.
"""

import shutil
import time

from harness.check import IS_CONTROL, HarnessError, run_check, wait_until
from harness.hosts import Cluster

NAMES = "abc"
ARGUMENTS = ["--set", "plant.unit_count=1", "--jobs", "1", "--speed", "1"]


def write_setpoint(cluster, value_pu):
    if not wait_until(lambda: cluster.run_command("b", "setpoint", "u01", str(value_pu))[0] == 0, 30):
        raise HarnessError(f"the setpoint {value_pu} was not acknowledged")


def stop_plant(cluster):
    exit_status = cluster.run_command("b", "down")[0]
    for name in list(cluster.processes):
        cluster.wait_for_exit(name, 60)
    return exit_status


def check_bug(_):
    cluster = Cluster({"a": "stations = [1]", "b": "", "c": ""}, ARGUMENTS, "failure_timeout_ms = 1000")
    root = cluster.directory
    cluster.start_plant(NAMES)
    write_setpoint(cluster, 1.001)
    stop_plant(cluster)
    shutil.copytree(root / "a/nodes", root / "old_volume")
    cluster.start_plant(NAMES)
    # Host c needs some time to compute this again.
    time.sleep(8)
    write_setpoint(cluster, 1.003)
    if not IS_CONTROL:
        cluster.kill_host("c")
    stop_plant(cluster)
    shutil.rmtree(root / "a/nodes")
    (root / "old_volume").rename(root / "a/nodes")
    cluster.kill_host("b", loses_disk=True)
    cluster.start_plant(NAMES)

    def read_setpoint(name):
        status, document = cluster.send_request(name, "units/u01/setpoint")
        return document["value_pu"] if status == 200 else None

    values_pu = [wait_until(lambda: read_setpoint(name), 10) for name in NAMES]
    for name in NAMES:
        print(cluster.read_log(name).split("--- start")[-1])
    exit_status = stop_plant(cluster)
    return values_pu != [1.003] * 3, f"acknowledged 1.003; the hosts have {values_pu}; down exits with {exit_status}"


if __name__ == "__main__":
    run_check(check_bug)
