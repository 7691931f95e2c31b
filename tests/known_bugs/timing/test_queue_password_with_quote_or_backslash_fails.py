"""The password in --queue-credentials must reach the server unchanged. --control uses other punctuation."""

import json
import socket

from harness.check import IS_CONTROL, HarnessError, run_check, wait_until
from harness.workers import Harness, find_free_port

PASSWORDS = ["k7%Qz:9@x", "k7/Qz#9&x"] if IS_CONTROL else ['k7"Qz:9@x', "k7\\Qz#9&x"]


def is_accepted(port, password):
    """Logs in with a correctly encoded CONNECT."""
    with socket.create_connection(("127.0.0.1", port), timeout=10) as connection:
        stream = connection.makefile("rb")
        stream.readline()
        options = json.dumps({"verbose": False, "user": "peerex", "pass": password})
        connection.sendall(f"CONNECT {options}\r\nPING\r\n".encode())
        return stream.readline().startswith(b"PONG")


def check_bug(directory):
    harness = Harness(directory)
    failures = []
    for index, password in enumerate(PASSWORDS):
        port = find_free_port()
        url = f"nats://127.0.0.1:{port}"
        harness.start_server(port, f"authorization {{ users: [{{ user: peerex, password: '{password}' }}] }}")
        if not is_accepted(port, password):
            raise HarnessError(f"the server does not accept its configured password {password}")
        (harness.directory / f"credentials{index}").write_text(f"peerex:{password}\n")
        options = ["--queue-credentials", f"credentials{index}"]
        harness.start_worker(url, *options, name=f"worker{index}")
        submitter = harness.start_sweep(url, *options, name=f"submitter{index}")
        wait_until(lambda: submitter.poll() is not None, 30)
        if submitter.poll() != 0:
            failures.append(
                f"{password} gave status {submitter.poll()} ({harness.read_log(f'submitter{index}').strip()})"
            )
    if failures:
        return True, "passwords that the server accepts cannot log in: " + "; ".join(failures).replace("\n", " ")
    return False, f"sweeps passed with the passwords {PASSWORDS}"


if __name__ == "__main__":
    run_check(check_bug)
