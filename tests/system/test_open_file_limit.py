"""Bursts of requests on a plant that has the usual limit of 1,024 descriptors."""

import json
import resource
import socket
from contextlib import ExitStack
from pathlib import Path

import distributed_plant
import pytest
from distributed_clients import advance_plant, connect_clients, wait_for_redundancy
from distributed_plant import SHARES_WITHOUT_RACKS, TIMEOUT_S, prepare_hosts, read_log
from program import PROGRAM, wait_until

REQUEST_COUNT = 250


@pytest.mark.parametrize("ulimit_option", ["-Sn", "-n"])
def test_burst_of_setpoints_ends_no_host(ulimit_option, monkeypatch):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    wrapper_path = Path("peerex.sh").resolve()
    wrapper_path.write_text(f'#!/bin/bash\nulimit {ulimit_option} 1024\nexec "{PROGRAM}" "$@"\n')
    wrapper_path.chmod(0o755)
    monkeypatch.setattr(distributed_plant, "PROGRAM", wrapper_path)
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts, ExitStack() as stack:
        hosts.failure_timeout_ms = 10_000
        hosts.plant_arguments += ["--set", "plant.unit_count=4"]
        hosts.start_hosts(*"abc")
        wait_for_redundancy(hosts)
        body = json.dumps({"mode": "bus_voltage", "value_pu": 1.0})
        request = (f"POST /api/v1/station/setpoint HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "
                   f"{hosts.read_token('a')}\r\nContent-Length: {len(body)}\r\n\r\n{body}").encode()
        connections = [stack.enter_context(socket.create_connection((hosts.addresses["a"], port), TIMEOUT_S))
                       for port in (hosts.http_port, hosts.http_port + 1) for _ in range(REQUEST_COUNT)]
        for connection in connections:
            connection.sendall(request)
        statuses = {connection.makefile("rb").readline()[9:12] for connection in connections}
        assert statuses <= {b"200", b"503", b"504"}
        assert [process.poll() for process in hosts.processes.values()] == [None] * 3
        advance_plant(hosts, 100, "a")
        clients = connect_clients(hosts, "a").plant
        wait_until(lambda: clients.send_request(0, "units/u01/setpoint", {"value_pu": 1.01}, TIMEOUT_S)[0] == 200,
                   TIMEOUT_S)
        assert "Too many open files" not in read_log("a")
