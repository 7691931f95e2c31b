"""Replaces hosts a and b of three hosts that share one address. --control replaces only hosts without a gateway."""

import re

from harness.check import IS_CONTROL, run_check, run_shell, wait_until
from harness.hosts import Cluster


def list_serving_ports(cluster):
    return [port for port in (8470, 8471) if cluster.send_request("a", "status", port=port)[0] == 200]


def check_bug(_):
    cluster = Cluster({}, ["--set", "plant.unit_count=1", "--jobs", "1"])
    cluster.entries = ['{ name = "a", address = "10.0.0.1", port = 7450, stations = [1] }',
                       '{ name = "b", address = "10.0.0.1", port = 7451 }',
                       '{ name = "c", address = "10.0.0.1", port = 7452 }']
    cluster.create_namespace("a")
    for name in "bcde":
        cluster.namespaces.add(name)
        run_shell(f"touch /run/netns/{name} && mount --bind /run/netns/a /run/netns/{name}")
    for name in "abc":
        cluster.start_host(name)
    assert wait_until(lambda: len(list_serving_ports(cluster)) == 2, 40), "the plant did not start"

    command_host, old_hosts = ("a", "cd") if IS_CONTROL else ("c", "ab")
    for port, (new_host, old_host) in enumerate(zip("de", old_hosts), 7453):
        _, output = cluster.run_command(command_host, "add-host", new_host, "10.0.0.1", "--port", str(port))
        cluster.entries.append(re.search(r"\{.*\}", output).group(0))
        cluster.start_host(new_host)
        assert wait_until(lambda: cluster.run_command(command_host, "remove-host", old_host)[0] == 0, 40)
        assert cluster.wait_for_exit(old_host, 20) == 3, f"host {old_host} did not exit"

    wait_until(lambda: len(list_serving_ports(cluster)) == 2, 8)
    ports = list_serving_ports(cluster)
    exit_status, output = cluster.run_command(command_host, "setpoint", "u01", "1.001")
    return len(ports) < 2, f"serving HTTP ports: {ports}; `peerex setpoint` exits with {exit_status}: {output.strip()}"


if __name__ == "__main__":
    run_check(check_bug)
