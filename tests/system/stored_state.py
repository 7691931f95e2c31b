"""Fills a plant with data, reads that back, and verifies the files that store it."""

import hashlib
import json
import shutil
import struct
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import Any
from urllib.request import Request

from distributed_clients import advance_plant, wait_for_redundancy
from distributed_plant import TIMEOUT_S, Hosts
from program import FIXTURE_DIRECTORY, run_peerex, wait_until
from running_plant import OPENER, extract_group

# Few nodes and short records keep the fixtures small.
TINY_PLANT = ["--set", "plant.unit_count=1", "--jobs", 1,
              "--set", "recorder.pre_trigger_ms=10", "--set", "recorder.post_trigger_ms=20"]
RECORDS_PER_TRIGGER = 6


def unpack_fixture(name: str) -> tuple[str, dict[str, Any]]:
    """Unpacks a plant with the data of fill_plant(). Returns the user's token, and what read_content() gave then."""
    shutil.unpack_archive(FIXTURE_DIRECTORY / f"{name}.tar.xz")
    document = json.loads(Path("expected.json").read_text())
    return document["token"], document["content"]


def list_records(directory: object) -> list[dict[str, Any]]:
    records: list[dict[str, Any]] = json.loads(run_peerex("records", "--json", "--directory", directory).stdout)
    return records


def add_records(directory: object) -> None:
    """Returns once both archives in `directory` have the records of one more trigger."""
    def count_files() -> int:
        return len(list(Path(str(directory)).glob("nodes/archive?/records/*.cfg")))

    expected_count = count_files() + 2 * RECORDS_PER_TRIGGER
    run_peerex("fault", "trigger_record", "u01", "--directory", directory)
    wait_until(lambda: count_files() == expected_count
               and {record["state"] for record in list_records(directory)} == {"complete"}, TIMEOUT_S)


def fill_plant(directory: object) -> str:
    """Adds records, a user and two setpoints. Returns the user's token."""
    add_records(directory)
    output = run_peerex("user", "add", "ada", "--role", "engineer", "--directory", directory).stdout
    run_peerex("setpoint", "u01", 1.001, "--request-id", "shift-1", "--directory", directory)
    run_peerex("setpoint", "u01", 1.004, "--directory", directory)
    return extract_group(r"Token: (\w+)", output)


def read_content(url: str, token: str) -> dict[str, Any]:
    """Returns what the gateway at `url` shows of the data of fill_plant(). The audit entries are oldest first."""
    def fetch_body(path: str) -> bytes:
        def try_fetch() -> bytes | None:
            with suppress(OSError):
                with OPENER.open(Request(f"{url}/api/v1/{path}", headers={"Authorization": f"Bearer {token}"}),
                                 timeout=TIMEOUT_S) as response:
                    return bytes(response.read())
            return None

        return wait_until(try_fetch, TIMEOUT_S)

    setpoint = json.loads(fetch_body("units/u01/setpoint"))
    entries = sorted(json.loads(fetch_body("audit"))["entries"], key=lambda entry: int(entry["id"]))
    return {
        "setpoint": [setpoint["value_pu"], setpoint["version"]],
        "records": {record["name"]: hashlib.sha256(fetch_body(f"records/{record['name']}.dat")).hexdigest()
                    if record["state"] == "complete" else record["state"]
                    for record in json.loads(fetch_body("records"))["records"]},
        "audit": [[entry[key] for key in ("id", "user", "action", "target", "new_value", "result")]
                  for entry in entries]}


def read_host_content(hosts: Hosts, name: str, token: str) -> dict[str, Any]:
    """Hosts without the proxy serve both gateways, and each answers for records and the audit log itself."""
    return read_content(f"http://{hosts.addresses[name]}:{hosts.http_port}", token)


def check_content(content: dict[str, Any], expected: dict[str, Any]) -> None:
    """The audit log may have grown."""
    assert {**content, "audit": content["audit"][:len(expected["audit"])]} == expected


def start_all_hosts(hosts: Hosts) -> None:
    hosts.start_hosts(*hosts.addresses)
    wait_for_redundancy(hosts)


def check_all_hosts(hosts: Hosts, token: str, expected: dict[str, Any]) -> None:
    for name in hosts.processes:
        advance_plant(hosts, 1, name)
        check_content(read_host_content(hosts, name, token), expected)


def has_saved_checkpoint(directory: object) -> bool:
    return b".checkpoint" in Path(str(directory), "operator/replication/replica-s1/manifest-1").read_bytes()


def verify_stored_files(directory: object) -> None:
    """Checks the directory of a stopped plant or host: its checkpoints have their checksums, no two files of its nodes
    are one inode or a link, and no change of it is unfinished."""
    root = Path(str(directory))
    store = root / "operator/replication/replica-s1"
    manifest = (store / "manifest-1").read_bytes() if store.exists() else b""
    paths = [path for path in store.glob("?" * 32)
             if struct.pack("<QQ", int(path.name[:16], 16), int(path.name[16:], 16)) in manifest]
    assert bool(paths) == store.exists()
    paths += root.glob("**/checkpoints/contents/" + "?" * 32)
    if paths:
        lines = subprocess.check_output(["xxh128sum", *paths], text=True).splitlines()
        assert [line[:32] for line in lines] == [path.name for path in paths]
    node_files = [path for pattern in ("nodes/*/*", "nodes/*/*/*")
                  for path in root.glob(pattern) if not path.is_dir()]
    assert not [path for path in node_files if path.is_symlink() or path.name.startswith(".")]
    assert len({(path.stat().st_dev, path.stat().st_ino) for path in node_files}) == len(node_files)
    assert not list(root.glob(".change-*"))
