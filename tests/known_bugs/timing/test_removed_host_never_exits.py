"""Removes host c while it is down, and starts it again. --control removes it while it runs."""

from harness.check import IS_CONTROL, run_check
from harness.hosts import Cluster


def check_bug(_):
    cluster = Cluster({"a": "stations = [1]", "b": "", "c": ""}, ["--set", "plant.unit_count=1", "--jobs", "1"])
    cluster.start_plant("abc")
    if not IS_CONTROL:
        cluster.kill_host("c", reboots=True)
    exit_status, output = cluster.run_command("a", "remove-host", "c")
    assert exit_status == 0, output
    if not IS_CONTROL:
        cluster.start_host("c")
    exit_status = cluster.wait_for_exit("c", 20)
    assert cluster.fetch_status("a"), "the plant does not serve"
    return exit_status is None, (f"exit status of the removed host within 20 s: {exit_status}; "
                                 f"its last message: {cluster.read_log('c').splitlines()[-1]}")


if __name__ == "__main__":
    run_check(check_bug)
