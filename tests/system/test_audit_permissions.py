"""Only the plant's account can read the audit log, wherever a part of it is stored."""

import json
import os
import re
import shutil
import stat
import subprocess
from pathlib import Path

import pytest

from audit_clients import Client, add_user
from distributed_clients import stop_plant, wait_for_redundancy, wait_for_run
from distributed_plant import SHARES_WITHOUT_RACKS, prepare_hosts
from program import FIXTURE_DIRECTORY, run_peerex
from running_plant import SMALL_PLANT, start_plant


@pytest.fixture(autouse=True)
def set_usual_umask():
    previous_umask = os.umask(0o022)
    yield
    os.umask(previous_umask)


def list_segment_modes(directory):
    return {stat.S_IMODE(path.stat().st_mode) for path in Path(directory).rglob("audit/*.log")}


def is_readable_by_others(path):
    return path.stat().st_mode & stat.S_IROTH and all(parent.stat().st_mode & stat.S_IXOTH
                                                      for parent in list(path.parents)[:-1])


def test_restored_and_unpacked_logs_have_mode_600():
    with start_plant(*SMALL_PLANT) as plant:
        add_user("plant", "ann", "viewer")
        plant.run_command("backup", "plant.tar.zst")
    run_peerex("restore", "plant.tar.zst", "--directory", "restored")
    Path("unpacked").mkdir()
    subprocess.run(["cmake", "-E", "tar", "xf", "../plant.tar.zst"], cwd="unpacked", check=True)
    assert list_segment_modes("restored") == list_segment_modes("unpacked") == {0o600}


def test_no_host_discloses_a_token_hash_in_its_second_run():
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        for run_number, name in enumerate(["ann", "bob"], 1):
            hosts.start_hosts(*"abc")
            wait_for_run(hosts, run_number)
            wait_for_redundancy(hosts)
            add_user("b", name, "viewer")
            stop_plant(hosts)
    token_hash = re.search(rb'"token_hash":"(\w+)"', Path("a/operator/audit/00000001.log").read_bytes())[1]
    for name in "abc":
        assert list_segment_modes(name) == {0o600}
        assert [path for path in Path(name).rglob("*")
                if path.is_file() and is_readable_by_others(path) and token_hash in path.read_bytes()] == []


def test_log_that_release_0_4_0_restored_gets_mode_600_and_opens_whole():
    # That release acknowledged two deaths of u01.c1 and the first of two of u01.c2, and added bob and removed him.
    shutil.unpack_archive(FIXTURE_DIRECTORY / "restored_plant_of_release_0_4_0.tar.xz")
    expected = json.loads(Path("expected.json").read_text())
    assert list_segment_modes("plant") == {0o644}
    with start_plant("--jobs", 1) as plant:
        assert list_segment_modes("plant") == {0o600}
        ann, bob = (Client(f"127.0.0.1:{plant.http_port}", expected["tokens"][name]) for name in ("ann", "bob"))
        assert bob.send_request("session")[0] == 401
        assert ann.download_csv() == expected["csv"]
        assert [(row["subject"], row["count"], row["plant_ms"])
                for row in plant.fetch_json("alarms")["unacknowledged"]] == [("u01.c2", 1, 1950)]
        assert ann.send_request("alarms/acknowledge", {})[1]["acknowledged_count"] == 1
        assert plant.fetch_json("alarms", 1)["unacknowledged"] == []
