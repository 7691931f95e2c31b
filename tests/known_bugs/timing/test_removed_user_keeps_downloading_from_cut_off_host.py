"""Once `user remove` has returned, the user's download of the audit log must end within 64 KiB, on every host."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

from harness.check import IS_CONTROL, HarnessError, run_check
from harness.machines import start_cluster

LIMIT_BYTES = 400_000  # 64 KiB, and ample room for the sockets' buffers.


def check_bug(_):
    cluster = start_cluster()
    first, _, third = cluster.hosts
    token = first.run_command("user", "add", "ann").stdout.split("Token: ")[1].strip()
    with ThreadPoolExecutor(30) as pool:  # Each forbidden request gives an entry of about 1 KB.
        list(pool.map(lambda _: first.send_request("faults", {"type": "x" * 1000}, token=token), range(1500)))
    cluster.wait_until_serving()
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
    connection.settimeout(10)
    connection.connect((third.address, 8470))
    connection.sendall(f"GET /api/v1/audit?format=csv HTTP/1.1\r\nHost: {third.address}:8470\r\n"
                       f"Authorization: Bearer {token}\r\nConnection: close\r\n\r\n".encode())
    if b" 200 " not in connection.recv(100):
        raise HarnessError("the download did not start")
    if not IS_CONTROL:
        third.isolate_from_peers()
    if first.run_command("user", "remove", "ann").returncode != 0:
        raise HarnessError("user remove failed")
    time.sleep(3)
    byte_count = 0
    try:
        while part := connection.recv(65536):
            byte_count += len(part)
    except OSError:
        pass
    return byte_count > LIMIT_BYTES, f"the removed user received {byte_count} bytes after `user remove` had returned"


if __name__ == "__main__":
    run_check(check_bug)
