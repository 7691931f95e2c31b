"""Runs `down` on a rack while its link to the executor drops large TCP packets for 12 s.

--control drops them for 2 s.
"""

import subprocess
import threading
import time

from harness.check import IS_CONTROL, run_check, wait_for_value
from harness.hosts import Cluster, get_address


def block_large_packets(name, other):
    subprocess.run(
        ["ip", "netns", "exec", name, "nft", "-f", "-"],
        text=True,
        check=True,
        input=(
            "table ip t {\nchain i {\ntype filter hook input priority 0;\n"
            f"ip saddr {get_address(other)} ip protocol tcp ip length > 450 drop\n}}\n}}\n"
        ),
    )


def check_bug(_):
    cluster = Cluster(
        {"a": "stations = [1]", "b": "racks = [1]", "c": ""}, ["--set", "plant.unit_count=1", "--jobs", "1"]
    )
    cluster.start_plant("abc")
    time.sleep(2)

    def find_executor():
        """A busy machine can move it, also to the rack."""
        name = cluster.wait_for_status("a")["run"]["simulator_host"]
        if name == "b":
            cluster.run_command("a", "drain", "b")
        return name != "b" and name

    executor = wait_for_value(find_executor, "an executor other than the rack")
    block_large_packets(executor, "b")
    # The entry of this request is the first large message of host b.
    fault = {"type": "link_down", "target": ["u01.b2/b"] * 200, "duration_ms": 1}
    cluster.send_request("b", "faults", fault, timeout_s=0.3)
    repair = threading.Timer(2 if IS_CONTROL else 12, cluster.block_hosts, (executor, ""))
    repair.start()
    # The rack's reply to this crash is queued behind it.
    threading.Timer(
        1, cluster.send_request, (executor, "faults", {"type": "crash", "target": "u01.c1", "duration_ms": 20})
    ).start()
    start_time = time.monotonic()
    exit_status, output = cluster.run_command("b", "down")
    duration_s = time.monotonic() - start_time
    repair.join()
    running_names = [name for name in "ac" if cluster.wait_for_exit(name, 60) is None]
    return (
        bool(running_names),
        (
            f"down exited with {exit_status} after {duration_s:.0f} s; hosts that still run: "
            f"{running_names}; host b: {cluster.read_log('b').splitlines()[-1]}"
        ),
    )


if __name__ == "__main__":
    run_check(check_bug)
