"""`down` runs on the executor just after both other hosts have frozen. With --control it runs 3 s later."""

import signal
import time

from harness.check import IS_CONTROL, run_check
from harness.hosts import Cluster


def check_bug(_):
    cluster = Cluster({"a": "stations = [1]", "b": "", "c": ""}, ["--set", "plant.unit_count=1", "--jobs", "1"],
                      "failure_timeout_ms = 2000")
    cluster.start_plant("abc")
    for name in "bc":
        cluster.signal_host(name, signal.SIGSTOP)
    time.sleep(3 if IS_CONTROL else 0.3)
    cluster.run_command("a", "down")
    assert cluster.wait_for_exit("a", 10) == 3, "host a did not exit with status 3"
    message = cluster.read_log("a").splitlines()[-1]
    for name in "bc":
        cluster.signal_host(name, signal.SIGCONT)
    exit_statuses = [cluster.wait_for_exit(name, 8) for name in "bc"]
    has_ended = exit_statuses != [None, None]
    return (has_ended and message.startswith("Only host"),
            f"host a printed {message!r}; exit statuses of b and c after they resumed: {exit_statuses}")


if __name__ == "__main__":
    run_check(check_bug)
