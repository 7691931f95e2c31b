"""Removes a host with racks, and takes it back without starting it yet. --control adds a new host instead."""

import time

from harness.check import IS_CONTROL, run_check
from harness.hosts import Cluster


def count_driving_controllers(cluster):
    return cluster.wait_for_status("a")["units"][0]["driving_controller_count"]


def check_bug(_):
    cluster = Cluster({"a": "stations = [1]", "b": "racks = [1, 2]", "c": "racks = [3, 4]"},
                      ["--set", "plant.unit_count=1", "--jobs", "1"])
    cluster.start_plant("abc")
    time.sleep(1)
    assert cluster.run_command("a", "remove-host", "b")[0] == 0 and cluster.wait_for_exit("b", 20) == 3
    time.sleep(3)
    assert count_driving_controllers(cluster) == 4, "the removal itself has crashed a controller"

    assert cluster.run_command("a", "add-host", *(["d", "10.0.0.4"] if IS_CONTROL else ["b"]))[0] == 0
    time.sleep(5)
    count = count_driving_controllers(cluster)
    _, reply = cluster.send_request("a", "units/u01/setpoint", {"value_pu": 1.002}, timeout_s=10)
    cluster.run_command("a", "down")
    exit_status = cluster.wait_for_exit("a", 40)
    return (count != 4 or exit_status != 0,
            f"after add-host, {count} of 4 controllers drive; a setpoint is {reply['result']}; "
            f"{cluster.read_log('a').splitlines()[-1]}")


if __name__ == "__main__":
    run_check(check_bug)
