"""One controller's process on the executor hangs: a debugger holds it. Then `down` runs on another host.

--control leaves the process alone."""

import subprocess
import sys
import time

from harness.check import IS_CONTROL, run_check, wait_until
from harness.hosts import Cluster

PTRACE_ATTACH = 16


def check_bug(_):
    cluster = Cluster({"a": "stations = [1]", "b": "", "c": ""}, ["--set", "plant.unit_count=1", "--jobs", "1"])
    cluster.start_plant("abc")
    assert cluster.fetch_status("b")["run"]["simulator_host"] == "a"
    time.sleep(1)
    listing = subprocess.run(
        ["ps", "--sid", str(cluster.processes["a"].pid), "-o", "pid=,comm="], text=True, capture_output=True
    ).stdout
    pid = next(line.split()[0] for line in listing.splitlines() if line.endswith("u01.c2"))
    if not IS_CONTROL:
        debugger = subprocess.Popen(
            [
                sys.executable,
                "-c",
                (
                    "import ctypes, time; "
                    f"assert ctypes.CDLL(None).ptrace({PTRACE_ATTACH}, {pid}, 0, 0) == 0; time.sleep(600)"
                ),
            ]
        )
        time.sleep(2)
        assert debugger.poll() is None, "cannot attach to the node's process"
    assert wait_until(
        lambda: cluster.send_request("b", "units/u01/setpoint", {"value_pu": 1.004})[0] == 200, 30
    ), "no failover"
    exit_status, _ = cluster.run_command("b", "down", timeout_s=20)
    if cluster.wait_for_exit("a", 10) is not None:
        return False, f"down exited with {exit_status}, and host a has stopped"
    return True, f"down on b exited with {exit_status}, but host a still runs"


if __name__ == "__main__":
    run_check(check_bug)
