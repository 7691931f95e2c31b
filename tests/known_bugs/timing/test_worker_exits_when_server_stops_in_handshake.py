"""A starting worker must wait for a server that stops during the handshake, because that is no refusal.

A proxy forwards the INFO line of the worker's first connection, and then closes it, as a server that is killed or
restarted at that moment does. All later connections work. --control closes the first connection before INFO.
"""

from harness.check import IS_CONTROL, HarnessError, run_check, wait_until
from harness.workers import Harness, TcpProxy, find_free_port


def check_worker(harness, scheme, settings, options):
    """Returns a description of the worker's exit, or None if it has run a sweep."""
    port = find_free_port()
    harness.start_server(port, settings)
    proxy = TcpProxy(port)
    proxy.fault = "close_at_accept" if IS_CONTROL else "close_after_greeting"
    worker = harness.start_worker(f"{scheme}://localhost:{proxy.port}", *options, name=f"{scheme}-worker")
    if not wait_until(lambda: proxy.fault_count > 0, 20):
        raise HarnessError("the worker did not connect within 20 s")
    proxy.fault = None
    submitter = harness.start_sweep(f"{scheme}://localhost:{port}", *options, name=f"{scheme}-submitter")
    wait_until(lambda: worker.poll() is not None or submitter.poll() is not None, 30)
    if worker.poll() is not None:
        return f"on {scheme}:// it exited with {worker.returncode} ({harness.read_log(scheme + '-worker').strip()})"
    if submitter.poll() != 0:
        raise HarnessError("the sweep did not pass: " + harness.read_log(f"{scheme}-submitter"))
    return None


def check_bug(directory):
    harness = Harness(directory)
    exits = [check_worker(harness, "nats", "", []),
             check_worker(harness, "tls", harness.create_certificate(), ["--queue-ca", "queue.pem"])]
    if any(exits):
        return True, "a worker with valid options did not wait for the server: " + "; ".join(filter(None, exits))
    return False, "both workers waited for the server, and ran the sweep"


if __name__ == "__main__":
    run_check(check_bug)
