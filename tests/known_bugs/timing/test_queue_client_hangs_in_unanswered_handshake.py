"""A worker and a submitter must recover from an outage that begins during a reconnection's handshake.

A proxy closes each client's connection. On the next one it forwards the server's INFO line and nothing more, as when
the server's machine loses power at that moment. All later connections work. --control only closes the connection.
"""

from concurrent.futures import ThreadPoolExecutor

from harness.check import IS_CONTROL, HarnessError, run_check, wait_until
from harness.workers import Harness, TcpProxy, find_free_port

RECOVERY_TIMEOUT_S = 25
EXIT_TIMEOUT_S = 2


def interrupt_connection(proxy):
    proxy.fault = None if IS_CONTROL else "drop_after_greeting"
    proxy.close_connections()
    if not IS_CONTROL and not wait_until(lambda: proxy.fault_count > 0, 20):
        raise HarnessError("the client did not reconnect within 20 s")
    proxy.fault = None


def check_client(harness, server_port, scheme, options, role):
    """Returns a description of the hang of the client with `role`, or None."""
    proxy = TcpProxy(server_port)
    proxy_url, server_url = (f"{scheme}://localhost:{port}" for port in (proxy.port, server_port))
    worker_name, submitter_name = f"{scheme}-{role}-worker", f"{scheme}-{role}-submitter"
    if role == "worker":
        client = harness.start_worker(proxy_url, *options, name=worker_name)
        if not wait_until(lambda: "is connected" in harness.read_log(worker_name), 20):
            raise HarnessError("the worker did not connect: " + harness.read_log(worker_name))
        interrupt_connection(proxy)
        submitter = harness.start_sweep(server_url, *options, name=submitter_name)
    else:
        client = submitter = harness.start_sweep(proxy_url, *options, name=submitter_name)
        if not wait_until(lambda: "no worker accepts" in harness.read_log(submitter_name), 20):
            raise HarnessError("the submitter did not announce its job: " + harness.read_log(submitter_name))
        interrupt_connection(proxy)
        harness.start_worker(server_url, *options, name=worker_name)
    if wait_until(lambda: submitter.poll() is not None, RECOVERY_TIMEOUT_S):
        if submitter.returncode != 0:
            raise HarnessError("the sweep failed: " + harness.read_log(submitter_name))
        return None
    client.terminate()
    has_exited = wait_until(lambda: client.poll() is not None, EXIT_TIMEOUT_S)
    return f"{role} on {scheme}://" + ("" if has_exited else f" (also ignores SIGTERM for {EXIT_TIMEOUT_S} s)")


def check_bug(directory):
    harness = Harness(directory)
    tls_settings = harness.create_certificate()
    cases = []
    for scheme, settings, options in (("nats", "", []), ("tls", tls_settings, ["--queue-ca", "queue.pem"])):
        for role in ("worker", "submitter"):
            port = find_free_port()
            harness.start_server(port, settings)
            cases.append((port, scheme, options, role))
    with ThreadPoolExecutor(len(cases)) as executor:
        hangs = [hang for hang in executor.map(lambda case: check_client(harness, *case), cases) if hang]
    if hangs:
        return True, f"no recovery {RECOVERY_TIMEOUT_S} s after the server was reachable again: " + "; ".join(hangs)
    return False, f"all {len(cases)} clients reconnected, and their sweeps passed"


if __name__ == "__main__":
    run_check(check_bug)
