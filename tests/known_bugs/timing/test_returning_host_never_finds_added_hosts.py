"""Hosts b and c are replaced while a is down. It returns with its disk and its unchanged placement file. With
--control, a is down only after the replacements."""

import re
import time

from harness.check import IS_CONTROL, run_check, wait_until
from harness.hosts import Cluster, get_address


def check_bug(_):
    cluster = Cluster({"a": "", "b": "stations = [1]", "c": ""}, ["--set", "plant.unit_count=1", "--jobs", "1"])
    cluster.start_plant("abc")
    if not IS_CONTROL:
        cluster.kill_host("a")
    time.sleep(2)
    for new_host, old_host, command_host in ("dbc", "ecd"):
        _, output = cluster.run_command(command_host, "add-host", new_host, get_address(new_host))
        cluster.entries.append(re.search(r"\{.*\}", output).group(0))
        cluster.start_host(new_host)
        assert cluster.wait_for_status(new_host), f"host {new_host} did not catch up"
        assert wait_until(lambda: cluster.run_command(command_host, "remove-host", old_host)[0] == 0, 40)
        assert cluster.wait_for_exit(old_host, 20) == 3, f"host {old_host} did not exit"

    cluster.kill_host("a")
    del cluster.entries[3:]
    cluster.start_host("a")
    if cluster.wait_for_status("a", 15):
        return False, "host a has caught up"
    return True, f"host a has not caught up in 15 s: {cluster.read_log('a').splitlines()[-1]}"


if __name__ == "__main__":
    run_check(check_bug)
