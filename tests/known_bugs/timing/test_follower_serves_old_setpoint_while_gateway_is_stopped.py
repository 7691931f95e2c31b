"""While the executor's gateway1 process is stopped, no host's gateway1 may show an old setpoint as current."""

import os
import signal
import subprocess
import time

from harness.check import IS_CONTROL, HarnessError, run_check, wait_for_value
from harness.machines import start_cluster

TRY_COUNT = 2


def find_gateway_pid(host):
    lines = subprocess.run(
        ["ps", "--sid", str(host.process.pid), "-o", "pid=,comm="], capture_output=True, text=True
    ).stdout
    return next(int(line.split()[0]) for line in lines.splitlines() if line.endswith(":gateway1"))


def check_bug(_):
    cluster = start_cluster()
    wrong_count = 0
    for index in range(TRY_COUNT):
        executor = wait_for_value(cluster.find_executor, "an executor")
        follower = next(host for host in cluster.hosts if host is not executor)
        gateway_pid = find_gateway_pid(executor)
        if not IS_CONTROL:
            os.kill(gateway_pid, signal.SIGSTOP)
        value_pu = round(1.001 + index * 1e-4, 5)
        status, reply = follower.send_request("units/u01/setpoint", {"value_pu": value_pu}, gateway=1)
        if status != 200:
            raise HarnessError(f"the setpoint gave {status}")
        start_time = time.monotonic()
        wait_for_value(
            lambda: follower.send_request("status", gateway=1)[1].get("plant_ms", 0) > reply["plant_ms"] + 20,
            "20 cycles", 10, 0,
        )
        last_wrong_s = None
        while time.monotonic() < start_time + 1.5:
            status, unit = follower.send_request("units/u01", timeout_s=0.5, headers={"Max-Forwards": "0"})
            if status == 200 and not unit["stale"] and unit["setpoint"]["version"] < reply["version"]:
                last_wrong_s, shown_pu = time.monotonic() - start_time, unit["setpoint"]["value_pu"]
        if last_wrong_s is not None:
            wrong_count += 1
            print(
                f"{value_pu} was acknowledged; {last_wrong_s:.2f} s later gateway1 of host {follower.name} showed"
                f" {shown_pu}, not stale"
            )
        os.kill(gateway_pid, signal.SIGCONT)
        cluster.wait_until_serving()
        time.sleep(1)
    return wrong_count > 0, f"a follower showed the old setpoint as current in {wrong_count} of {TRY_COUNT} tries"


if __name__ == "__main__":
    run_check(check_bug)
