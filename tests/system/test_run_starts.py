"""`peerex up --placement`: checkpoints, new runs and upgrades keep a plant's data, on any layout of its disks."""

import errno
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from distributed_clients import read_verdict, stop_plant, wait_for_redundancy, wait_for_run, wait_for_states
from distributed_plant import (SHARES, SHARES_WITHOUT_RACKS, TIMEOUT_S, damage_file, prepare_hosts, read_log,
                               wait_for_log)
from file_faults import FileFault
from namespaces import require_namespace
from program import build_library, run_peerex, wait_until
from running_plant import SMALL_PLANT, start_plant
from stored_state import (RECORDS_PER_TRIGGER, TINY_PLANT, add_records, check_all_hosts, check_content, fill_plant,
                          has_saved_checkpoint, read_content, read_host_content, start_all_hosts, unpack_fixture,
                          verify_stored_files)
from test_checkpoints import create_other_build
from test_host_upgrade import read_record_files, unpack_hosts
from test_plugins import EXAMPLE, build_plugin

STORE_PATH = "operator/replication/replica-s1"


@pytest.fixture
def hosts():
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as prepared_hosts:
        prepared_hosts.plant_arguments = TINY_PLANT
        yield prepared_hosts


def stop_and_verify(hosts):
    stop_plant(hosts)
    for name in hosts.addresses:
        verify_stored_files(name)


def kill_all_hosts(hosts):
    for name in list(hosts.processes):
        hosts.kill_host(name)


def restore_fixture(name):
    token, expected = unpack_fixture("plant_of_release_0_4_0")
    run_peerex("backup", "plant.tar.zst", "--directory", "plant")
    run_peerex("restore", "plant.tar.zst", "--directory", name)
    return token, expected


def read_node_files(name):
    return {path: path.read_bytes() for path in Path(name, "nodes").rglob("*") if path.is_file()}


def test_plant_of_release_0_4_0_opens_whole():
    token, expected = unpack_fixture("plant_of_release_0_4_0")
    with start_plant(*TINY_PLANT) as plant:
        plant.run_command("setpoint", "u01", 1.001, "--request-id", "shift-1")
        check_content(read_content(f"http://127.0.0.1:{plant.http_port}", token), expected)
        plant.run_command("down")
    verify_stored_files("plant")


def test_plant_starts_again_if_its_replay_cannot_be_linked(monkeypatch):
    unpack_fixture("plant_of_release_0_4_0")
    fault = FileFault(build_library("file_fault.c"), "linkat operator/previous/replay.toml", 0, errno.EPERM)
    replay = Path("plant/replay.toml").read_bytes()
    for name, value in fault.make_environment("plant").items():
        monkeypatch.setenv(name, value)
    with start_plant(*TINY_PLANT):
        assert fault.has_occurred() and Path("plant/operator/previous/replay.toml").read_bytes() == replay


def test_hosts_of_release_0_4_0_open_whole_and_their_archives_are_separated(hosts):
    token, expected = unpack_fixture("hosts_of_release_0_4_0")
    path = next(Path("a/nodes/archive1/records").glob("*.dat"))
    assert path.samefile(Path("a/nodes/archive2/records", path.name))
    start_all_hosts(hosts)
    run_peerex("setpoint", "u01", 1.001, "--request-id", "shift-1", "--directory", "b")
    check_all_hosts(hosts, token, expected)
    stop_and_verify(hosts)

    damage_file(path)
    start_all_hosts(hosts)
    check_all_hosts(hosts, token, expected)


@pytest.mark.parametrize("emptied_host", ["", "a"])
def test_run_whose_inputs_release_0_4_0_has_rewritten_gives_back_its_data(hosts, emptied_host):
    # The run continued with another --history-mib. Host a stopped before the last setpoint. The hosts were then started
    # once more, and each deleted the inputs.toml of its checkpoint.
    token, expected = unpack_fixture("hosts_with_rewritten_inputs")
    if emptied_host:
        shutil.rmtree(emptied_host)
    hosts.start_hosts(*"abc")
    if emptied_host:
        # Hosts b and c are copies, so only their operator can know that they are current.
        wait_for_log("b", "run `peerex declare-lost a`")
        run_peerex("declare-lost", "a", "--directory", "b")
    assert wait_for_redundancy(hosts)["run"]["number"] == 2
    check_all_hosts(hosts, token, expected)
    stop_and_verify(hosts)
    assert read_verdict("b") == "no_verdict"
    assert not list(Path().glob("?/operator/share"))


def test_checkpoints_stay_intact_with_another_history_limit_and_another_hosts_path(hosts):
    token, expected = unpack_fixture("hosts_of_release_0_4_0")
    start_all_hosts(hosts)
    wait_until(lambda: all(map(has_saved_checkpoint, "abc")), TIMEOUT_S)
    hosts.kill_host("b", loses_disk=True)
    hosts.start_hosts("b")
    wait_for_redundancy(hosts)
    hosts.kill_host("c")
    hosts.scenario_arguments = ["--history-mib", 128]
    hosts.start_hosts("c")
    wait_for_redundancy(hosts)
    manifests = {path: path.read_bytes() for path in Path().glob(f"[bc]/{STORE_PATH}/manifest-1")}
    wait_until(lambda: all(path.read_bytes() != content for path, content in manifests.items()), TIMEOUT_S)
    kill_all_hosts(hosts)
    for name in "abc":
        verify_stored_files(name)
    start_all_hosts(hosts)
    check_all_hosts(hosts, token, expected)


def test_host_that_missed_down_joins_a_run_with_another_scenario(hosts):
    start_all_hosts(hosts)
    hosts.kill_host("c")
    wait_until(lambda: all(map(has_saved_checkpoint, "ab")), TIMEOUT_S)
    stop_plant(hosts)
    hosts.scenario_arguments = ["--set", "recorder.retention_count=50"]
    start_all_hosts(hosts)
    stop_and_verify(hosts)


@pytest.mark.parametrize("changed_part", ["program", "plugin"])
def test_other_code_does_not_continue_a_run_without_a_checkpoint(hosts, monkeypatch, changed_part):
    build_plugin(EXAMPLE)
    library = Path("law.so").read_bytes()
    hosts.scenario_arguments = ["--set", "regulator.plugin=law.so", "--set", "plugin_checksums=any"]
    start_all_hosts(hosts)
    kill_all_hosts(hosts)
    with monkeypatch.context() as patch:
        if changed_part == "program":
            patch.setattr("distributed_plant.PROGRAM", create_other_build())
        else:
            Path("law.so").write_bytes(library + b"another build")
        hosts.start_hosts(*"abc")
    # The first host that exits can leave the others without a majority.
    name = wait_until(lambda: next((name for name in "abc" if hosts.processes[name].poll() is not None), None))
    assert hosts.processes[name].returncode == 2
    assert "another build" in read_log(name) and "run `peerex down`" in read_log(name)
    kill_all_hosts(hosts)
    Path("law.so").write_bytes(library)
    start_all_hosts(hosts)
    assert wait_for_redundancy(hosts)["run"]["number"] == 1
    assert stop_plant(hosts) == 0


def start_hosts_with_unreadable_file(hosts, names):
    """Returns the paths of the files of the hosts' checkpoints that cannot be read."""
    library = build_library("failing_read.c")
    paths = []
    for name in names:
        content = Path(name, "initial_state/operator/run_start.json").read_bytes()
        paths += [path for path in Path(name, STORE_PATH).iterdir() if path.read_bytes() == content]
        Path(f"{name}.inode").write_text(str(paths[-1].stat().st_ino))
        hosts.environments[name] = {"LD_PRELOAD": library, "BAD_INODE_FILE": os.path.abspath(f"{name}.inode")}
    hosts.start_hosts(*names)
    for name in names:
        wait_for_log(name, "waiting for another host's checkpoint")
    return paths


def test_checkpoint_outlasts_a_read_error_on_all_hosts(hosts):
    start_all_hosts(hosts)
    token = fill_plant("b")
    expected = read_host_content(hosts, "b", token)
    kill_all_hosts(hosts)
    assert all(path.exists() for path in start_hosts_with_unreadable_file(hosts, "abc"))
    for name in "abc":
        Path(f"{name}.inode").unlink()
    wait_for_redundancy(hosts)
    check_all_hosts(hosts, token, expected)


def test_checkpoint_file_that_stays_unreadable_is_fetched_again(hosts):
    start_all_hosts(hosts)
    hosts.kill_host("c")
    # The open file keeps its inode number from being used again.
    with open("c/initial_state/operator/run_start.json"):
        start_hosts_with_unreadable_file(hosts, "c")
        wait_for_redundancy(hosts)
    stop_and_verify(hosts)


@pytest.mark.parametrize("call", ["rename .change-#.committed", "remove .change-#.committed", "mkdir history"])
def test_successor_of_a_killed_first_executor_gets_its_share(hosts, call):
    token, expected = restore_fixture("a")
    # The first change preserves the share, and the second replaces the nodes' disks.
    fault = FileFault(build_library("file_fault.c"), call, index=1 if "change" in call else 0)
    hosts.environments["a"] = fault.make_environment("a")
    hosts.start_hosts(*"abc")
    hosts.processes["a"].wait(TIMEOUT_S)
    hosts.kill_host("a")
    hosts.environments.clear()
    # The others never get a's checkpoint, so they collect the shares again.
    shutil.rmtree(f"a/{STORE_PATH}")
    start_all_hosts_again(hosts, "a")
    check_all_hosts(hosts, token, expected)
    stop_and_verify(hosts)
    assert not list(Path().glob("?/operator/share"))


def start_all_hosts_again(hosts, name):
    hosts.start_hosts(name)
    wait_for_redundancy(hosts)


@pytest.mark.parametrize("kind", ["share", "backup"])
def test_directory_that_the_plant_has_not_merged_is_refused(kind):
    if kind == "share":
        unpack_hosts("0_2_0")
        for name in "abd":
            shutil.rmtree(name)
        Path("c").rename("other")
    else:
        restore_fixture("other")
    with prepare_hosts(SHARES, uses_proxy=False) as hosts:
        start_all_hosts(hosts)
        hosts.kill_host("c", loses_disk=True)
        Path("other").rename("c")
        files = read_node_files("c")
        hosts.start_hosts("c")
        assert hosts.processes["c"].wait(TIMEOUT_S) == 2
    assert "belongs to another plant" in read_log("c")
    assert read_node_files("c") == files
    assert not Path("c/operator/replication").exists()


@pytest.mark.parametrize("names", ["c", "bc", "abc"])
def test_user_that_is_removed_after_a_restore_stays_removed(hosts, names):
    restore_fixture("a")
    for name in "bc":
        run_peerex("restore", "plant.tar.zst", "--directory", name)
    for name in names:
        run_peerex("user", "remove", "ada", "--directory", name)
    start_all_hosts(hosts)
    for name in "abc":
        assert "ada" not in run_peerex("user", "list", "--directory", name).stdout


def test_host_that_has_kept_only_its_nodes_joins_and_keeps_them(hosts):
    token, expected = unpack_fixture("hosts_of_release_0_4_0")
    start_all_hosts(hosts)
    hosts.kill_host("c")
    Path("c/nodes").rename("volume")
    shutil.rmtree("c")
    Path("c").mkdir()
    Path("volume").rename("c/nodes")
    Path("c/nodes/archive1/records/unknown.dat").write_text("only copy")
    start_all_hosts_again(hosts, "c")
    check_all_hosts(hosts, token, expected)
    stop_and_verify(hosts)
    assert Path("c/operator/share/nodes/archive1/records/unknown.dat").read_text() == "only copy"


def test_records_of_ended_runs_reach_every_host(hosts):
    with start_plant(*TINY_PLANT) as plant:
        plant.run_command("snapshot", "save", "before")
        add_records("plant")
        plant.run_command("snapshot", "save", "after")
        for name in ("after", "before"):
            plant.run_command("snapshot", "restore", name)
        expected = read_content(f"http://127.0.0.1:{plant.http_port}", plant.token)["records"]
        plant.run_command("backup", "plant.tar.zst")
    assert len(expected) == RECORDS_PER_TRIGGER
    run_peerex("restore", "plant.tar.zst", "--directory", "c")
    start_all_hosts(hosts)
    stop_and_verify(hosts)
    shutil.rmtree("c")
    start_all_hosts(hosts)
    run_peerex("setpoint", "u01", 1.002, "--directory", "b")
    for name in "abc":
        assert read_host_content(hosts, name, hosts.read_token(name))["records"] == expected
        paths = list(Path(name).glob("operator/ended/*/nodes/*/records/*.dat"))
        assert len(paths) == 4 * RECORDS_PER_TRIGGER
        assert len({path.stat().st_ino for path in paths}) == 2 * RECORDS_PER_TRIGGER


def test_host_that_joins_in_mid_run_gets_the_disks_of_absent_units(hosts):
    with start_plant(*SMALL_PLANT) as plant:
        plant.run_command("setpoint", "u02", 1.003)
        plant.run_command("down")
    run_peerex("backup", "plant.tar.zst", "--directory", "plant")
    run_peerex("restore", "plant.tar.zst", "--directory", "a")
    store = Path("a/nodes/u02.c1/setpoint.store").read_bytes()
    start_all_hosts(hosts)
    wait_until(lambda: all(map(has_saved_checkpoint, "abc")), TIMEOUT_S)
    hosts.kill_host("a", loses_disk=True)
    start_all_hosts_again(hosts, "a")
    stop_and_verify(hosts)
    assert Path("a/nodes/u02.c1/setpoint.store").read_bytes() == store


def move_to_volumes(paths, kind, volume):
    """Puts each directory of `paths` on another file system. `volume` is a directory of one."""
    for path in paths:
        target = Path(volume, str(path).replace("/", "-"))
        shutil.move(path, target) if path.exists() else target.mkdir()
        (target / "lost+found").mkdir()
        path.parent.mkdir(parents=True, exist_ok=True)
        if kind == "link":
            path.symlink_to(target)
        else:
            path.mkdir()
            subprocess.run(["mount", "--bind", target, path], check=True)


def check_volumes(paths, volume):
    assert all(path.stat().st_dev == os.stat(volume).st_dev and (path / "lost+found").exists() for path in paths)


def check_runs_on_volumes(kind, volume):
    """Each host has another layout."""
    paths = [Path(path) for path in ("a/nodes", "b/nodes/archive1", "b/nodes/archive2", "b/nodes/u01.c1",
                                     "c/nodes/archive2", "c/operator/audit")]
    move_to_volumes(paths, kind, volume)
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        hosts.plant_arguments = TINY_PLANT
        start_all_hosts(hosts)
        token = fill_plant("b")
        expected = read_host_content(hosts, "b", token)
        for loses_checkpoint in (False, True):
            stop_and_verify(hosts)
            start_all_hosts(hosts)
            if loses_checkpoint:
                hosts.kill_host("a")
                shutil.rmtree(f"a/{STORE_PATH}")
                start_all_hosts_again(hosts, "a")
            check_all_hosts(hosts, token, expected)
        wait_until(lambda: all(map(has_saved_checkpoint, "abc")), TIMEOUT_S)
        kill_all_hosts(hosts)
        start_all_hosts(hosts)
        check_all_hosts(hosts, token, expected)
        stop_and_verify(hosts)
    check_volumes(paths, volume)


def check_upgrade_on_volumes(kind, volume):
    unpack_hosts("0_2_0")
    record_files = read_record_files("d/nodes/archive1", "c/nodes/archive2")
    paths = [Path(path) for path in ("a/nodes", "c/nodes/archive2", "d/nodes/archive1")]
    move_to_volumes(paths, kind, volume)
    with prepare_hosts(SHARES, uses_proxy=False) as hosts:
        start_all_hosts(hosts)
        load = wait_for_run(hosts, 2, 0)
        assert load.wait_for_document("units/u02/setpoint")["value_pu"] == 1.002
        wait_for_states(load, ["complete"] * 6)
        stop_and_verify(hosts)
    for name in SHARES:
        assert read_record_files(f"{name}/nodes/archive1", f"{name}/nodes/archive2") == record_files
    check_volumes(paths, volume)


@pytest.mark.parametrize("kind", ["link", "mount"])
@pytest.mark.parametrize("check", [check_runs_on_volumes, check_upgrade_on_volumes], ids=["runs", "upgrade"])
def test_directories_on_other_file_systems(check, kind, monkeypatch):
    unshare = ["unshare", "--mount", "--map-root-user"] if kind == "mount" else []
    require_namespace(unshare)
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent))
    with tempfile.TemporaryDirectory(dir="/dev/shm") as volume:
        script = f"import {__name__}; {__name__}.{check.__name__}({kind!r}, {volume!r})"
        subprocess.run([*unshare, sys.executable, "-c", script], check=True)


def test_host_whose_volume_is_missing_does_not_start_a_run_without_it(hosts):
    token, expected = unpack_fixture("hosts_of_release_0_4_0")
    shutil.rmtree("a/nodes/archive1")
    Path("a/nodes/archive1").symlink_to("unmounted")
    hosts.start_hosts(*"abc")
    assert hosts.processes["a"].wait(TIMEOUT_S) != 0
    hosts.kill_host("a")
    assert "the target of a symbolic link is missing" in read_log("a")
    check_all_hosts(hosts, token, expected)
    assert len(list(Path("b/nodes/archive1/records").glob("*.dat"))) == RECORDS_PER_TRIGGER


def fill_and_stop_hosts(hosts):
    start_all_hosts(hosts)
    token = fill_plant("b")
    expected = read_host_content(hosts, "b", token)
    stop_plant(hosts)
    return token, expected


@pytest.mark.parametrize("path", ["nodes", "operator/audit"])
@pytest.mark.parametrize("is_outdated", [False, True], ids=["empty", "outdated"])
def test_host_whose_volume_lacks_the_last_run_does_not_start_the_next(hosts, path, is_outdated):
    start_all_hosts(hosts)
    stop_plant(hosts)
    shutil.copytree(Path("a", path), "old_volume") if is_outdated else Path("old_volume").mkdir()
    token, expected = fill_and_stop_hosts(hosts)
    shutil.rmtree(Path("a", path))
    Path("old_volume").rename(Path("a", path))
    start_all_hosts(hosts)
    check_all_hosts(hosts, token, expected)


def test_hosts_that_all_lack_their_volumes_start_no_run(hosts):
    token, expected = unpack_fixture("hosts_of_release_0_4_0")
    for name in "abc":
        Path(name, "nodes").rename(f"{name}.volume")
        Path(name, "nodes").mkdir()
    hosts.start_hosts(*"abc")
    wait_until(lambda: any(process.poll() for process in hosts.processes.values()), TIMEOUT_S)
    assert all("mount its volume" in read_log(name) for name, process in hosts.processes.items() if process.poll())
    kill_all_hosts(hosts)
    for name in "abc":
        Path(f"{name}.volume").rename(Path(name, "nodes"))
    start_all_hosts(hosts)
    check_all_hosts(hosts, token, expected)


def test_earlier_runs_share_the_records_of_archives_on_another_file_system(hosts):
    unpack_fixture("hosts_of_release_0_4_0")
    name = next(Path("a/nodes/archive1/records").glob("*.dat")).name
    with tempfile.TemporaryDirectory(dir="/dev/shm") as volume:
        move_to_volumes([Path(host, "nodes") for host in "abc"], "link", volume)
        for _ in range(3):
            start_all_hosts(hosts)
            stop_plant(hosts)
    for host in "abc":
        paths = [Path(host, run, "initial_state/nodes/archive1/records", name)
                 for run in (".", "operator/previous", "operator/previous.2")]
        assert len({path.stat().st_ino for path in paths}) == 1


def test_plant_starts_with_an_unreadable_list_of_settled_records_and_keeps_it():
    token, expected = unpack_fixture("plant_of_release_0_4_0")
    path = Path("plant/operator/settled.bin")
    path.unlink()
    # Opening it fails with ELOOP, also for root.
    path.symlink_to(path.name)
    with start_plant(*TINY_PLANT) as plant:
        check_content(read_content(f"http://127.0.0.1:{plant.http_port}", token), expected)
        plant.run_command("down")
    assert path.is_symlink()
