"""A backup has all of a plant's data or fails, and `restore` gives the whole plant or none."""

import fcntl
import hashlib
import os
import shutil
import signal
import subprocess
import tarfile
from pathlib import Path

import pytest
from distributed_clients import stop_plant
from distributed_plant import SHARES_WITHOUT_RACKS, prepare_hosts, read_log
from file_faults import run_with_file_faults
from namespaces import require_namespace
from program import PROGRAM, run_peerex, wait_until
from running_plant import SMALL_PLANT, TIMEOUT_S, RunningPlant, start_plant
from stored_state import TINY_PLANT, check_content, read_content, start_all_hosts, unpack_fixture
from test_host_disk import mount_privately

SHARD_COUNT = 4


def read_files(directory):
    """Returns the checksums of the files that a backup has."""
    return {str(path.relative_to(directory)): hashlib.sha256(path.read_bytes()).hexdigest()
            for path in Path(directory).rglob("*") if path.is_file()}


def count_record_inodes(directory):
    return len({path.stat().st_ino for path in Path(directory).rglob("records/*")})


def check_plant(directory, token, expected):
    with start_plant("--jobs", 1, directory=directory) as plant:
        check_content(read_content(f"http://127.0.0.1:{plant.http_port}", token), expected)


def copy_plant():
    run_peerex("backup", "copy.tar.zst", "--directory", "plant")
    run_peerex("restore", "copy.tar.zst", "--directory", "copy")


def test_backup_of_release_0_4_0_is_restored_whole_and_shares_the_records_of_ended_runs():
    """The plant had six records in a snapshot and six later ones, and has returned twice."""
    token, expected = unpack_fixture("backup_of_release_0_4_0")
    run_peerex("restore", "plant.tar.zst", "--directory", "plant")
    Path("unpacked").mkdir()
    subprocess.run(["tar", "--zstd", "-xf", "plant.tar.zst", "-C", "unpacked"], check=True)
    Path("unpacked/backup.json").unlink()
    assert read_files("unpacked").items() < read_files("plant").items()
    copy_plant()
    assert read_files("copy") == read_files("plant")
    # Each record has two files on each of two archives, which share none.
    assert count_record_inodes("plant") == count_record_inodes("copy") == 4 * len(expected["records"]) == 48
    subprocess.run(["zstd", "-dq", "copy.tar.zst"], check=True)
    with tarfile.open("copy.tar") as archive:
        assert sum(entry.isfile() and "/records/" in entry.name for entry in archive) == 48
    for directory in ("plant", "copy"):
        check_plant(directory, token, expected)


@pytest.mark.parametrize("is_link", [True, False], ids=["link", "mount_point"])
@pytest.mark.parametrize("name", ["nodes", "nodes/archive2", "operator/audit"])
def test_backup_fails_without_a_volume(name, is_link):
    unpack_fixture("plant_of_release_0_4_0")
    path = Path("plant", name)
    shutil.rmtree(path)
    path.symlink_to("/absent/volume") if is_link else path.mkdir()
    result = subprocess.run([PROGRAM, "backup", "plant.tar.zst", "--directory", "plant"],
                            capture_output=True, text=True)
    assert result.returncode in (2, 3) and name in result.stderr and not list(Path().glob("plant.tar*"))


def test_backup_fails_if_no_controller_of_a_unit_has_a_store():
    unpack_fixture("plant_of_release_0_4_0")
    *paths, last_path = Path("plant/nodes").glob("u01.c?/setpoint.store")
    for path in paths:
        path.unlink()
    copy_plant()
    last_path.unlink()
    assert "u01.c1 lacks" in run_peerex("backup", "x.tar.zst", "--directory", "plant", expected_status=2).stderr


@pytest.mark.parametrize("name", ["nodes/archive1", "nodes/u01.c2", "nodes/gateway1", "operator/ended"])
def test_backup_fails_while_a_volume_of_the_latest_run_is_unmounted(name):
    unpack_fixture("backup_of_release_0_4_0")
    run_peerex("restore", "plant.tar.zst", "--directory", "plant")
    path = Path("plant", name)
    path.rename("volume")
    path.mkdir()
    with mount_privately(f"mount --bind volume {path}") as mount:
        def run_command(*arguments, expected_status=0):
            nsenter = ["nsenter", "--target", mount.parts[2], "--user", "--mount", "--preserve-credentials", "--wd"]
            result = subprocess.run([*nsenter, *map(str, arguments)], capture_output=True, text=True, timeout=TIMEOUT_S)
            assert expected_status in (None, result.returncode), result.stderr
            return result

        def check_backup(file_name):
            arguments = [PROGRAM, "backup", file_name, "--directory", "plant"]
            run_command("umount", "--lazy", path)
            assert f"{name} is absent" in run_command(*arguments, expected_status=2).stderr
            run_command("mount", "--bind", "volume", path)
            run_command(*arguments)

        output = run_command(PROGRAM, "up", "--jobs", 1, "--directory", "plant").stdout
        plant = RunningPlant(Path("plant").resolve(), output)
        try:
            check_backup("running.tar.zst")
            run_command(PROGRAM, "down", "--directory", "plant", expected_status=None)
        finally:
            plant.kill_processes()
        run_command("umount", "--lazy", path)
        # The running plant may have written to the mount point.
        run_command("find", path, "-mindepth", 1, "-delete")
        run_command("mount", "--bind", "volume", path)
        check_backup("stopped.tar.zst")


@pytest.mark.parametrize("name", ["nodes/u01.c2", "nodes/gateway1", "nodes/archive1/records", "operator/ended"])
def test_backup_fails_without_a_volume_that_no_run_has_seen(name):
    unpack_fixture("backup_of_release_0_4_0")
    run_peerex("restore", "plant.tar.zst", "--directory", "plant")
    with start_plant("--jobs", 1) as plant:
        plant.run_command("setpoint", "u01", 1.004)
        subprocess.run([PROGRAM, "down", "--directory", "plant"], capture_output=True, timeout=TIMEOUT_S)
    path = Path("plant", name)
    path.rename("volume")
    path.mkdir()
    assert f"{name} is absent" in run_peerex("backup", "x.tar.zst", "--directory", "plant", expected_status=2).stderr
    Path("volume").replace(path)
    for run in Path("plant/operator/ended").glob("[0-9]*"):
        shutil.rmtree(run)
    copy_plant()


def test_backup_of_a_copy_needs_no_empty_volume_of_the_original():
    Path("plant/nodes/u01.s1").mkdir(parents=True)
    unshare = ["unshare", "--mount", "--map-root-user"]
    require_namespace(unshare)
    command = [*unshare, "sh", "-c", 'mount -t tmpfs tmpfs plant/nodes/u01.s1 && exec "$@"', "sh", PROGRAM, "up"]
    output = subprocess.check_output([*map(str, command + TINY_PLANT), "--directory", "plant"], text=True)
    try:
        subprocess.run([PROGRAM, "down", "--directory", "plant"], capture_output=True, timeout=TIMEOUT_S)
    finally:
        RunningPlant(Path("plant").resolve(), output).kill_processes()
    copy_plant()


def test_return_to_a_snapshot_keeps_the_link_to_the_records_of_an_archive():
    token, expected = unpack_fixture("plant_of_release_0_4_0")
    path = Path("plant/nodes/archive1/records")
    path.symlink_to(path.rename("volume").resolve())
    with start_plant("--jobs", 1) as plant:
        for action in ("save", "restore"):
            plant.run_command("snapshot", action, "before")
        assert path.is_symlink()
        copy_plant()
    check_plant("copy", token, expected)


def test_killed_backup_leaves_no_file():
    unpack_fixture("plant_of_release_0_4_0")
    Path("output").mkdir()
    # A lease makes the command wait when it opens this record.
    with open(next(Path("plant/nodes/archive1/records").iterdir())) as record:
        fcntl.fcntl(record, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(record, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        with subprocess.Popen([PROGRAM, "backup", "output/plant.tar.zst", "--directory", "plant"]) as process:
            wait_until(lambda: fcntl.fcntl(record, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
            process.kill()
    assert not os.listdir("output")


def test_backup_of_a_running_plant_has_the_units_that_its_run_leaves_out():
    with start_plant(*SMALL_PLANT) as plant:
        plant.run_command("setpoint", "u02", 1.004)
    with start_plant("--jobs", 1, "--set", "plant.unit_count=1"):
        copy_plant()
    with start_plant(*SMALL_PLANT, directory="copy") as plant:
        assert plant.fetch_json("units/u02/setpoint")["value_pu"] == 1.004


def test_backup_keeps_a_file_that_appears_while_it_writes():
    unpack_fixture("plant_of_release_0_4_0")
    # A lease makes the command wait when it opens this record.
    with open(next(Path("plant/nodes/archive1/records").iterdir())) as record:
        fcntl.fcntl(record, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(record, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        process = subprocess.Popen([PROGRAM, "backup", "plant.tar.zst", "--directory", "plant"], stderr=subprocess.PIPE)
        wait_until(lambda: fcntl.fcntl(record, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
        Path("plant.tar.zst").write_text("another backup")
    assert b"never replaces" in process.communicate()[1] and process.returncode == 2
    assert Path("plant.tar.zst").read_text() == "another backup"
    assert [path.name for path in Path().glob("plant.tar*")] == ["plant.tar.zst"]


def test_backup_is_written_in_the_mount_namespace_of_its_command():
    unshare = ["unshare", "--mount", "--map-root-user"]
    require_namespace(unshare)
    Path("private").mkdir()
    command = [*unshare, "sh", "-c", 'mount -t tmpfs tmpfs private && exec "$@"', "sh", PROGRAM, "up", *TINY_PLANT]
    output = subprocess.check_output([*map(str, command), "--directory", "plant"], text=True)
    plant = RunningPlant(Path("plant").resolve(), output)
    try:
        plant.run_command("backup", "private/plant.tar.zst")
    finally:
        plant.kill_processes()
    run_peerex("restore", "private/plant.tar.zst", "--directory", "copy")


def test_backup_with_files_that_the_plant_has_not_written_is_restorable_or_refused():
    unpack_fixture("plant_of_release_0_4_0")
    for name in ("nodes/archive1/lost+found/#1", "operator/audit/lost+found/#2", "nodes/archive1/Störung.txt"):
        Path("plant", name).parent.mkdir(exist_ok=True)
        Path("plant", name).write_text("notes")
    copy_plant()
    assert Path("copy/nodes/archive1/Störung.txt").read_text() == "notes" and not list(Path("copy").rglob("lost+found"))
    os.truncate("plant/nodes/archive1/Störung.txt", (1 << 30) + 1)
    assert "Störung.txt has over" in run_peerex("backup", "x.tar.zst", "--directory", "plant", expected_status=2).stderr


def test_stopped_host_refuses_a_backup_while_the_others_run_and_otherwise_dates_it():
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        hosts.plant_arguments = TINY_PLANT
        start_all_hosts(hosts)
        stop_plant(hosts)
        assert "If other hosts have run it since" in run_peerex("backup", "first.tar.zst", "--directory", "c").stderr
        hosts.start_hosts("a", "b")
        for name in "ab":
            hosts.wait_for_status(name)
        run_peerex("fault", "crash", "gateway*", "--directory", "a")
        error = run_peerex("backup", "second.tar.zst", "--directory", "c", expected_status=2).stderr
        assert "the plant is running at" in error and not Path("second.tar.zst").exists()


def test_stopped_host_refuses_a_backup_of_an_outdated_volume():
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        hosts.plant_arguments = TINY_PLANT
        start_all_hosts(hosts)
        shutil.copytree("a/nodes/u01.c1", "old")
        run_peerex("setpoint", "u01", 1.004, "--directory", "a")
        stop_plant(hosts)
        shutil.copytree("old", "a/nodes/u01.c1", dirs_exist_ok=True)
        assert "has changed since" in run_peerex("backup", "x.tar.zst", "--directory", "a", expected_status=2).stderr
        run_peerex("backup", "x.tar.zst", "--directory", "b")


def test_host_that_waits_for_a_majority_prevents_no_other_backup():
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        hosts.plant_arguments = TINY_PLANT
        start_all_hosts(hosts)
        stop_plant(hosts)
        hosts.start_hosts("c")
        wait_until(lambda: read_log("c").count("is running in") == 2, TIMEOUT_S)
        run_peerex("backup", "plant.tar.zst", "--directory", "a")


@pytest.mark.parametrize("has_same_key", [True, False])
def test_another_plant_on_the_same_ports_does_not_prevent_the_backup_of_a_stopped_host(has_same_key):
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        hosts.plant_arguments = TINY_PLANT
        start_all_hosts(hosts)
        stop_plant(hosts)
        for name in "abc":
            Path(name).rename(f"first_{name}")
        start_all_hosts(hosts)
        if not has_same_key:
            # The running hosts have loaded the old key.
            Path("plant.key").unlink()
            run_peerex("keygen", "plant.key")
        assert "cannot ask" not in run_peerex("backup", "plant.tar.zst", "--directory", "first_c").stderr


def test_backup_that_tar_has_unpacked_starts_with_its_settings():
    token, expected = unpack_fixture("backup_of_release_0_4_0")
    Path("plant").mkdir()
    subprocess.run(["tar", "--zstd", "-xf", "plant.tar.zst", "-C", "plant"], check=True)
    with start_plant("--jobs", 1) as plant:
        assert len(plant.read_status()["units"]) == 1
        check_content(read_content(f"http://127.0.0.1:{plant.http_port}", token), expected)


def run_with_fault(fault, directory, *arguments):
    return subprocess.run([PROGRAM, *arguments], capture_output=True, timeout=TIMEOUT_S, start_new_session=True,
                          env={**os.environ, **fault.make_environment(directory)}).returncode


def restore_with_fault(fault):
    unpack_fixture("backup_of_release_0_4_0")
    run_peerex("restore", "plant.tar.zst", "--directory", "expected")
    run_with_fault(fault, "plant", "restore", "plant.tar.zst", "--directory", "plant")
    if list(Path("plant").glob("*")):
        # This value makes `up` end once it has recovered the directory, and before it changes a plant.
        error = run_peerex("up", "--set", "timing.cycle_us=-1", "--directory", "plant", expected_status=2).stderr
        assert ("`peerex restore` did not finish" in error) != Path("plant/operator").exists()
    if not Path("plant/operator").exists():
        run_peerex("restore", "plant.tar.zst", "--directory", "plant")
    assert read_files("plant") == read_files("expected")


def back_up_with_fault(fault):
    unpack_fixture("backup_of_release_0_4_0")
    run_peerex("restore", "plant.tar.zst", "--directory", "plant")
    exit_status = run_with_fault(fault, ".", "backup", "copy.tar.zst", "--directory", "plant")
    assert exit_status == 0 or fault.has_occurred()
    if exit_status == 0 or Path("copy.tar.zst").exists():
        run_peerex("restore", "copy.tar.zst", "--directory", "copy")
        assert read_files("copy") == read_files("plant")


@pytest.mark.parametrize("shard", range(SHARD_COUNT))
@pytest.mark.parametrize("run_trial", [restore_with_fault, back_up_with_fault])
def test_file_fault_leaves_a_whole_result_or_none(run_trial, shard):
    run_with_file_faults(run_trial, shard, SHARD_COUNT, 6)
