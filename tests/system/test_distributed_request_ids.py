"""Request ids whose attempts a failover has interrupted."""

import json
import signal
from urllib.error import HTTPError
from urllib.request import Request
from uuid import uuid4

import pytest
from audit_clients import Client
from distributed_clients import advance_plant, wait_for_redundancy
from distributed_plant import SHARES, SHARES_WITHOUT_RACKS, TIMEOUT_S, prepare_hosts
from program import wait_until
from running_plant import OPENER


@pytest.mark.parametrize("has_newer_setpoint", [True, False])
def test_retry_of_a_request_that_a_failover_interrupted_does_not_replace_a_newer_setpoint(has_newer_setpoint):
    def send_request(unit, body=None):
        """Returns the reply of gateway2, which is empty after a lost connection."""
        request = Request(f"http://127.0.0.3:{hosts.http_port + 1}/api/v1/units/{unit}/setpoint",
                          body and json.dumps(body).encode(),
                          {"Authorization": f"Bearer {token}", "Content-Type": "application/json"})
        try:
            return json.load(OPENER.open(request, timeout=30))
        except HTTPError as error:
            return json.load(error)
        except OSError:
            return {}

    def write_setpoint(request_id, value_pu):
        return send_request("u01", {"value_pu": value_pu, "request_id": request_id})

    with prepare_hosts(SHARES, uses_proxy=False) as hosts:
        hosts.start_hosts(*SHARES)
        token = hosts.read_token("a")
        wait_until(lambda: write_setpoint(str(uuid4()), 1.0).get("result") == "acknowledged", 180)
        hosts.signal_host("a", signal.SIGKILL)
        assert write_setpoint("first", 1.002).get("result") in ("unknown", "acknowledged")
        wait_until(lambda: "version" in send_request("u01"), 180)
        if has_newer_setpoint:
            wait_until(lambda: write_setpoint(str(uuid4()), 1.004).get("result") == "acknowledged", 180)
            wait_until(lambda: write_setpoint("first", 1.002).get("reason") not in ("timeout", "no_quorum"), 180)
        else:
            wait_until(lambda: write_setpoint("first", 1.002).get("result") == "acknowledged", 60)
        wait_until(lambda: send_request("u01").get("value_pu") == (1.004 if has_newer_setpoint else 1.002), 60)


@pytest.mark.parametrize(("cut_name", "gateway_index"), [("b", 0), ("a", 1)])
def test_host_without_a_majority_reports_an_unknown_attempt_to_another_host(cut_name, gateway_index):
    def connect_client(name):
        return Client(f"{hosts.addresses[name]}:{hosts.http_port + gateway_index}", hosts.read_token("a"))

    def write_setpoint():
        return connect_client("c").send_request(path, {"value_pu": 0.995})[0] == 200

    path, request = "units/u01/setpoint", {"value_pu": 1.005, "request_id": "shift"}
    with prepare_hosts(SHARES_WITHOUT_RACKS) as hosts:
        hosts.start_hosts(*"abc")
        wait_for_redundancy(hosts)
        hosts.proxy.isolated_hosts = {cut_name}
        wait_until(lambda: connect_client(cut_name).send_request("status")[0] == 503, TIMEOUT_S)
        wait_until(write_setpoint, TIMEOUT_S)
        assert connect_client(cut_name).send_request(path, request)[0] == 504
        advance_plant(hosts, 100, "c")
        wait_until(write_setpoint, TIMEOUT_S)
        assert connect_client("c").send_request(path, request)[0] == 504
