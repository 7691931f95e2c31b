"""One stopped host has damaged copies of a record, and starts the next run. --control leaves the files intact."""

from harness.check import IS_CONTROL, TIMEOUT_S, run_check, wait_until
from harness.plant import start_hosts, write_placement


def check_bug(root):
    hosts = write_placement(root)
    start_hosts(root, hosts, "--set", "plant.unit_count=1")
    name = hosts[0].create_records()[0]
    hosts[0].stop()
    for host in hosts:
        host.process.wait(TIMEOUT_S)
    assert len(list(root.glob(f"[abc]/nodes/archive?/records/{name}.dat"))) == 6
    for path in [] if IS_CONTROL else root.glob(f"a/nodes/archive?/records/{name}.dat"):
        path.write_bytes(bytes(path.stat().st_size))
    start_hosts(root, hosts)
    is_served = wait_until(lambda: hosts[1].send_request(f"records/{name}.dat")[0] == 200, 5)
    return not is_served, f"hosts b and c had intact copies; the record is served: {is_served}"


if __name__ == "__main__":
    run_check(check_bug)
