"""A host without a majority must answer a fault with 503, and must not log a setpoint that it refused as `unknown`."""

import time

from harness.check import IS_CONTROL, run_check
from harness.machines import start_cluster

VALUES_PU = [1.001, 1.002, 1.003]


def check_bug(_):
    cluster = start_cluster()
    first, _, third = cluster.hosts
    if not IS_CONTROL:
        third.isolate_from_peers()
        time.sleep(2.5)
    results = {
        value_pu: third.send_request("units/u01/setpoint", {"value_pu": value_pu})[1]["result"]
        for value_pu in VALUES_PU
    }
    fault_status, fault_reply = third.send_request("faults", {"type": "pause", "target": "u01.c1", "duration_ms": 10})
    print(f"the clients' results: {results}\nthe fault's reply: {fault_status} {fault_reply}")
    third.set_packet_filter()
    cluster.wait_until_serving()
    time.sleep(1)
    entries = first.send_request("audit?action=setpoint")[1]["entries"]
    print("the audit log:", [(entry["new_value"], entry["result"], entry["request_id"]) for entry in entries])
    wrong_count = sum(entry["result"] != results[entry["new_value"]] for entry in entries)
    return (
        wrong_count > 0 or fault_status not in (200, 503),
        (
            f"{wrong_count} of {len(VALUES_PU)} setpoints have another result in the audit log; the fault got"
            f" {fault_status}"
        ),
    )


if __name__ == "__main__":
    run_check(check_bug)
