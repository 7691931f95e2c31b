"""Starts NATS servers, submitters, workers and a faulty proxy."""

import json
import socket
import subprocess
import threading
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from harness.check import PROGRAM, HarnessError, wait_until


def find_free_port() -> Any:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def send_request(port: int, subject: str, payload: object = "", timeout_s: float = 10) -> Any:
    """Sends one NATS request without TLS, and returns the JSON reply."""
    data = (payload if isinstance(payload, str) else json.dumps(payload)).encode()
    with socket.create_connection(("127.0.0.1", port), timeout=timeout_s) as connection:
        stream = connection.makefile("rb")
        stream.readline()
        connection.sendall(b'CONNECT {"verbose":false}\r\nSUB _INBOX.test 1\r\n')
        connection.sendall(b"PUB %s _INBOX.test %d\r\n%s\r\n" % (subject.encode(), len(data), data))
        while line := stream.readline():
            if line.startswith(b"MSG"):
                return json.loads(stream.read(int(line.split()[-1])))
    raise HarnessError(f"no reply to a request on {subject}")


class Harness:
    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def start_process(self, name: str, arguments: Iterable[object]) -> subprocess.Popen[bytes]:
        with open(self.directory / f"{name}.log", "ab") as log:
            process = subprocess.Popen(
                [str(argument) for argument in arguments], cwd=self.directory, stdin=subprocess.DEVNULL, stdout=log,
                stderr=log, start_new_session=True,
            )
        return process

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def start_server(self, port: int, settings: str = "", jetstream_settings: str = "") -> subprocess.Popen[bytes]:
        (self.directory / f"queue-{port}.conf").write_text(
            f"listen: 127.0.0.1:{port}\n"
            f'jetstream {{\nstore_dir: "{self.directory}/jetstream-{port}"\n{jetstream_settings}\n}}\n{settings}\n'
        )
        server = self.start_process("server", ["nats-server", "--config", f"queue-{port}.conf"])
        if not wait_until(lambda: is_listening(port), 120):
            raise HarnessError("nats-server does not listen: " + self.read_log("server"))
        return server

    def create_certificate(self, subject_alternative_name: str = "DNS:localhost") -> str:
        """Returns the server's `tls` block. The command is that of docs/workers.md."""
        subprocess.run(
            [
                "openssl", "req", "-x509", "-newkey", "rsa:3072", "-nodes", "-days", "825", "-subj", "/CN=peerex",
                "-addext", f"subjectAltName={subject_alternative_name}", "-keyout", "queue.key", "-out", "queue.pem",
            ],
            cwd=self.directory,
            check=True,
            capture_output=True,
        )
        return f'tls {{ cert_file: "{self.directory}/queue.pem", key_file: "{self.directory}/queue.key" }}'

    def start_worker(
        self, url: str, *options: object, name: str = "worker", job_count: int = 2
    ) -> subprocess.Popen[bytes]:
        return self.start_process(
            name, [PROGRAM, "worker", "--queue", url, "--jobs", job_count, "--directory", self.directory, *options]
        )

    def start_sweep(
        self, url: str, *options: object, name: str = "submitter", point_count: int = 4, duration_ms: int = 200
    ) -> subprocess.Popen[bytes]:
        (self.directory / f"{name}.toml").write_text(f"duration_ms = {duration_ms}\n[plant]\nunit_count = 1\n")
        return self.start_process(
            name,
            [
                PROGRAM, "sweep", f"{name}.toml", "--vary", f"seed=1:{point_count}:1", "--queue", url, "--output", name,
                *options,
            ],
        )


class TcpProxy:
    """Forwards TCP connections to a server. `fault` applies to each new connection, and is one of:

    None: forward everything.
    "close_at_accept": close the connection at once, as a tunnel does while its target is down.
    "close_after_greeting": forward the server's INFO line, and close at the client's first bytes.
    "drop_after_greeting": forward the INFO line and nothing more, as when the server's machine loses power then.
    """

    def __init__(self, server_port: int) -> None:
        self.server_port = server_port
        self.fault: str | None = None
        self.fault_count = 0
        self.forwarded_sockets: list[socket.socket] = []
        self.silent_sockets: list[socket.socket] = []
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client, _ = self.listener.accept()
            threading.Thread(target=self.serve_connection, args=(client, self.fault), daemon=True).start()

    def serve_connection(self, client: socket.socket, fault: str | None) -> None:
        try:
            if fault == "close_at_accept":
                self.fault_count += 1
                return client.close()
            server = socket.create_connection(("127.0.0.1", self.server_port))
            if fault is None:
                self.forwarded_sockets += [client, server]
                threading.Thread(target=self.copy_bytes, args=(server, client), daemon=True).start()
                return self.copy_bytes(client, server)
            client.sendall(server.makefile("rb").readline())
            client.recv(65536)
            server.close()
            self.fault_count += 1
            if fault == "close_after_greeting":
                client.close()
            else:
                self.silent_sockets.append(client)
        except OSError:
            client.close()

    def copy_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        try:
            while data := source.recv(65536):
                destination.sendall(data)
        except OSError:
            pass
        self.shut_down_sockets([source, destination])

    @staticmethod
    def shut_down_sockets(sockets: Iterable[socket.socket]) -> None:
        for connection in sockets:
            try:
                connection.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def close_connections(self) -> None:
        self.shut_down_sockets(self.forwarded_sockets)
