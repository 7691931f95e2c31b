"""Host c is absent during `down`; all hosts then start with a changed scenario. --control keeps the scenario."""

import time

from harness.check import IS_CONTROL, run_check, wait_until
from harness.hosts import Cluster


def check_bug(_):
    cluster = Cluster({"a": "stations = [1]", "b": "", "c": ""}, ["--set", "plant.unit_count=1", "--jobs", "1"])
    cluster.start_plant("abc")
    cluster.kill_host("c")
    manifest = cluster.directory / "a/operator/replication/replica-s1/manifest-1"
    first_manifest = manifest.read_bytes()
    assert wait_until(lambda: manifest.read_bytes() != first_manifest, 70), "host a saved no checkpoint"
    time.sleep(1)
    cluster.run_command("a", "down")
    assert [cluster.wait_for_exit(name, 40) for name in "ab"] == [0, 0], "down failed"

    if not IS_CONTROL:
        cluster.arguments += ["--set", "generator.setpoint_pu=1.001"]
    for name in "abc":
        cluster.start_host(name)
    assert all(cluster.wait_for_status(name) for name in "ab"), "run 2 did not start"
    process = cluster.processes["c"]
    wait_until(lambda: process.poll() is not None or cluster.fetch_status("c"), 30)
    if process.poll() is None and cluster.fetch_status("c"):
        return False, "host c has joined run 2"
    return True, f"host c has exit status {process.poll()}: {cluster.read_log('c').splitlines()[-1]}"


if __name__ == "__main__":
    run_check(check_bug)
