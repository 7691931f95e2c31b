"""Starts hosts in the background on loopback addresses, and sends them requests."""

import http.client
import json
import re
import subprocess
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from harness.check import PROGRAM
from harness.commands import run_program

HTTP_PORT = 8470
ADDRESSES = {"a": "127.0.0.11", "b": "127.0.0.12", "c": "127.0.0.13"}


def send_request(
    address: str, method: str, path: str, body: object = None, token: str = "", timeout_s: float = 10,
    port: int = HTTP_PORT,
) -> tuple[int, Any]:
    """Returns the HTTP status and the JSON document, or 0 and the error."""
    connection = http.client.HTTPConnection(address, port, timeout=timeout_s)
    try:
        connection.request(
            method, path, None if body is None else json.dumps(body), {"Authorization": f"Bearer {token}"}
        )
        response = connection.getresponse()
        return response.status, json.loads(response.read())
    except (OSError, http.client.HTTPException) as error:
        return 0, {"error": repr(error)}
    finally:
        connection.close()


def is_process_running(process_id: int) -> bool:
    try:
        return Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


def write_placement(directory: Path, failure_timeout_ms: int = 1000) -> None:
    run_program("keygen", directory / "plant.key")
    lines = [f"failure_timeout_ms = {failure_timeout_ms}"]
    for index, (name, address) in enumerate(ADDRESSES.items()):
        lines += ["[[host]]", f'name = "{name}"', f'address = "{address}"', f"port = {7450 + index}"]
        lines += ["stations = [1]"] if index == 0 else []
    (directory / "placement.toml").write_text("\n".join(lines) + "\n")


def start_hosts(directory: Path, names: Iterable[str], arguments: Sequence[object], **options: Any) -> dict[str, int]:
    """Runs `peerex up` for each name at once, and returns the process ids by name."""
    commands = {
        name: subprocess.Popen(
            [
                PROGRAM, "up", *map(str, arguments), "--placement", directory / "placement.toml", "--name", name,
                "--directory", directory / name,
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            **options,
        )
        for name in names
    }
    process_ids = {}
    for name, command in commands.items():
        output = command.communicate(timeout=120)[0]
        if command.returncode != 0:
            raise RuntimeError(f"up on host {name} exited with {command.returncode}: {output}")
        process_ids[name] = int(re.findall(r"as process (\d+)", output)[0])
    return process_ids
