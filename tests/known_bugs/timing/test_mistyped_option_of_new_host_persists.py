"""Three hosts with the same command must start a new plant, also if one was first started with a wrong --set.

--control starts that host with the right command both times.
"""

import time

from harness.check import IS_CONTROL, HarnessError, run_check
from harness.plant import write_placement


def check_bug(root):
    hosts = write_placement(root)

    def launch_host(host, *arguments):
        host.launch("--set", "plant.unit_count=1", *arguments, "--placement", root / "placement.toml", "--name",
                    host.directory.name)

    launch_host(hosts[0])
    launch_host(hosts[1])
    launch_host(hosts[2], *([] if IS_CONTROL else ["--set", "generator.h=4"]))
    time.sleep(3)
    hosts[2].process.terminate()
    hosts[2].process.wait(30)
    time.sleep(0.5)
    launch_host(hosts[2])
    try:
        hosts[2].wait_until_ready(10)
        return False, "the plant has started"
    except HarnessError:
        messages = [line for line in hosts[2].read_output().splitlines() if line.startswith("peerex:")]
        return True, f"the plant has not started 10 s after the corrected command; host c logs {messages[-1:]}"


if __name__ == "__main__":
    run_check(check_bug)
