"""With `--address 127.0.0.1` on three machines, each must serve both gateways, and the commands must work on each."""

import subprocess
import sys

from harness.check import IS_CONTROL, run_check, wait_for_value, wait_until
from harness.machines import Cluster

PROBE = "import socket, sys; sys.exit(socket.socket().connect_ex(('127.0.0.1', int(sys.argv[1]))) != 0)"


def list_served_gateways(host):
    return [f"gateway{index + 1}" for index in (0, 1)
            if subprocess.run([*host.prefix, sys.executable, "-c", PROBE, str(8470 + index)]).returncode == 0]


def check_bug(_):
    address = "0.0.0.0" if IS_CONTROL else "127.0.0.1"
    cluster = Cluster(options=("--set", "plant.unit_count=2", "--jobs", "1", "--address", address))
    for host in cluster.hosts:
        host.start_process()
    wait_for_value(lambda: cluster.hosts[0].run_command("status").stdout.count("follower") == 2, "two followers")
    wait_until(lambda: all(len(list_served_gateways(host)) == 2 and host.run_command("status").returncode == 0
                           for host in cluster.hosts), 60)
    has_bug = False
    for host in cluster.hosts:
        gateways = list_served_gateways(host)
        results = [host.run_command(*command.split()) for command in ("status", "setpoint u01 1.002", "records")]
        print(f"host {host.name} serves {gateways}; status, setpoint and records exit with "
              f"{[result.returncode for result in results]} {results[0].stderr.strip()}")
        has_bug |= len(gateways) < 2 or any(result.returncode for result in results)
    return has_bug, f"a host lacks a gateway or a command: {has_bug}"


if __name__ == "__main__":
    run_check(check_bug)
