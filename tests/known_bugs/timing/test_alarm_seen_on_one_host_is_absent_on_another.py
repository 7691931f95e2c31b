"""An active alarm that one host has shown must be shown by a later read of the same gateway on another host."""

import time

from harness.check import IS_CONTROL, HarnessError, run_check, wait_for_value
from harness.machines import start_cluster

TRY_COUNT = 24


def find_death(document):
    return next((row for row in document["active"] if (row["alarm"], row["subject"]) == ("node_dead", "u01.c1")), None)


def check_bug(_):
    cluster = start_cluster(options=("--set", "plant.unit_count=2", "--jobs", "1"))

    def read_alarms(host):
        status, document = host.send_request("alarms")
        if status != 200:
            raise HarnessError(f"alarms: expected status 200, got {status}: {document}")
        return document

    missing_count = 0
    for index in range(TRY_COUNT):
        first_host = cluster.hosts[index % 3]
        second_host = first_host if IS_CONTROL else cluster.hosts[(index + 1) % 3]
        _, fault = first_host.send_request("faults", {"type": "pause", "target": "u01.c1"})
        wait_for_value(lambda: find_death(read_alarms(first_host)), "the alarm", interval_s=0.001)
        document = read_alarms(second_host)
        if not find_death(document) and not document["active_stale"] and not document["stale"]:
            missing_count += 1
            print(
                f"host {first_host.name} showed node_dead u01.c1; then host {second_host.name} had "
                f"active={document['active']}, active_stale=false, stale=false"
            )
        first_host.send_request(f"faults/{fault['id']}/cancel", {})
        wait_for_value(lambda: not any(find_death(read_alarms(host)) for host in cluster.hosts), "the alarm's end")
        time.sleep(0.2)
    return missing_count > 0, f"the later read lacked the active alarm in {missing_count} of {TRY_COUNT} tries"


if __name__ == "__main__":
    run_check(check_bug)
