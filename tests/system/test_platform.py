"""What the program inherits from its host, and what it must ask of the kernel."""

import bisect
import json
import os
import platform
import re
import shutil
import signal
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest

from background import compute_inprocess_digest, read_report, start_peerex, wait_for_exit
from namespaces import require_namespace
from program import PROGRAM, run_peerex, wait_until, write_scenario
from running_plant import SMALL_PLANT, RunningPlant, start_plant


def require_network_namespace():
    """Returns the command prefix that creates one."""
    unshare = ["unshare", "--net", "--map-root-user"]
    require_namespace(unshare)
    return unshare


def test_console_on_port_80_may_use_the_other_gateway():
    script = """ip link set lo up && "$@" up --directory plant --http-port 80 --set plant.unit_count=1 || exit
        curl --fail --silent --noproxy '*' --header 'Origin: http://127.0.0.1' http://127.0.0.1:81/api/v1/status
        status=$?; "$@" down --directory plant; exit $status"""
    subprocess.run([*require_network_namespace(), "sh", "-c", script, "sh", PROGRAM], check=True, timeout=300)


def run_in_network_namespace(setup_command):
    """Runs a small plant over UDP, and returns the finished process."""
    unshare = require_network_namespace()
    arguments = [PROGRAM, "run", write_scenario("duration_ms = 5"), *SMALL_PLANT, "--transport=udp", "--output=run"]
    command = [*unshare, "sh", "-c", f'{setup_command} && exec "$@"', "sh", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=60)


def test_udp_transport_works_with_a_small_loopback_mtu():
    result = run_in_network_namespace("ip link set lo up mtu 1500")
    assert result.returncode == 0, result.stderr
    assert compute_inprocess_digest("run/replay.toml") == read_report("run")["digest"]


def test_udp_transport_reports_a_missing_loopback_interface():
    result = run_in_network_namespace("ip link set lo down")
    assert result.returncode == 3 and "127.0.0.1" in result.stderr


def test_plant_directory_is_durable_before_a_controller_stores_the_setpoint():
    tracing = ["-f", "--seccomp-bpf", "-y", "-o", "trace", "-e", "trace=fsync,fdatasync,syncfs"]

    def trace_plant():
        """Returns the system call and the relative path of each sync."""
        with start_peerex(*tracing, PROGRAM, "up", "--foreground", *SMALL_PLANT, program=Path("strace")) as process:
            try:
                assert "running" in process.stdout.readline()
                run_peerex("setpoint", "u01", 1.002)
            finally:
                run_peerex("down")
            wait_for_exit(process)
        calls = re.findall(r"(\w+)\(\d+<(.*?)>", Path("trace").read_text())
        return [(call, os.path.relpath(path)) for call, path in calls]

    calls = trace_plant()
    index = calls.index(("fdatasync", "runs/plant/operator/identity.json.tmp"))
    assert {("fsync", "."), ("fsync", "runs"), ("fsync", "runs/plant")} <= set(calls[:index])
    assert ("fsync", "runs/plant/operator") in calls[index:]
    assert len({path for _, path in calls[index:] if "nodes/u01.c" in path}) >= 3

    with start_plant("--jobs", 1, directory="runs/plant") as plant:
        plant.kill_processes()
    assert trace_plant()[0] == ("syncfs", "runs/plant")


def test_token_does_not_inherit_the_mode_of_a_temporary_file():
    Path("plant/operator").mkdir(parents=True)
    Path("plant/operator/token.tmp").touch(0o644)
    with start_plant(*SMALL_PLANT):
        assert Path("plant/operator/token").stat().st_mode & 0o077 == 0


def test_detached_plant_keeps_its_lock_and_releases_inherited_descriptors():
    reader, writer = os.pipe2(os.O_NONBLOCK)
    with start_peerex("up", *SMALL_PLANT, pass_fds=[writer], preexec_fn=lambda: os.close(0)) as process:
        plant = RunningPlant(Path("runs/plant"), wait_for_exit(process))
    try:
        os.close(writer)
        plant.run_command("status")
        assert os.read(reader, 1) == b""
    finally:
        os.close(reader)
        plant.kill_processes()


def test_failed_start_is_reported_when_the_caller_ignores_sigchld():
    Path("runs/plant/history").mkdir(parents=True)
    with start_peerex("up", *SMALL_PLANT, preexec_fn=lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN)) as process:
        assert "would overwrite" in wait_for_exit(process, expected_status=2)


def test_port_of_a_crashed_gateway_stays_reserved():
    with start_plant(*SMALL_PLANT) as plant:
        plant.fetch_json("status")
        plant.wait_for_time(plant.inject_fault("crash", "gateway1"))
        address = ("127.0.0.1", plant.http_port)
        with pytest.raises(OSError, match="in use"):
            socket.create_server(address)
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection(address)
        plant.run_command("clear")
        wait_until(lambda: plant.read_status()["gateway"] == "gateway1")


@pytest.mark.skipif(platform.machine() != "x86_64", reason="only x86-64 builds need more than the base instruction set")
def test_unsupported_cpu_is_named():
    arguments = [PROGRAM, "run", write_scenario("duration_ms = 5"), *SMALL_PLANT, "--runtime=inprocess", "--output=run"]
    refused, accepted = (
        subprocess.run(["qemu-x86_64", "-cpu", model, *map(str, arguments)], capture_output=True, text=True)
        for model in ["Penryn", "Nehalem"]
    )
    assert refused.returncode == 3 and "this CPU lacks SSE4.2" in refused.stderr
    assert accepted.returncode == 0, accepted.stderr
    assert read_report("run")["digest"] == compute_inprocess_digest("run/replay.toml")


def run_with_process_limit(runtime, limit):
    # The limit does not bind root. In a new user namespace it counts only the processes of this test.
    command = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"] if os.geteuid() == 0 else []
    command += ["unshare", "--user"]
    require_namespace(command)
    with tempfile.TemporaryDirectory() as directory:
        Path(directory).chmod(0o777)
        shutil.copy(PROGRAM, f"{directory}/peerex")
        write_scenario("duration_ms = 300\nplant.unit_count = 4", f"{directory}/scenario.toml").chmod(0o644)
        command += ["prlimit", f"--nproc={limit}", "./peerex", "run", "scenario.toml", "--jobs=4",
                    f"--runtime={runtime}", "--output=run"]
        return subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=120)


@pytest.mark.parametrize("runtime, limit", [("inprocess", 1), ("lockstep", 1), ("lockstep", 25), ("realtime", 25)])
def test_low_process_limit_is_named(runtime, limit):
    result = run_with_process_limit(runtime, limit)
    assert result.returncode == 3
    assert f"Raise the process limit (`ulimit -u` is {limit};" in result.stderr


def test_each_refused_thread_is_named_or_leaves_the_digest_unchanged():
    results = [run_with_process_limit("inprocess", limit) for limit in [*range(2, 14), 1000]]
    digest_line = re.search(r"Digest: \w+", results[-1].stdout)[0]
    for result in results:
        assert result.returncode in (0, 3), result.stderr
        assert digest_line in result.stdout if result.returncode == 0 else "Raise the process limit" in result.stderr


@pytest.mark.parametrize("error, cause", [("EINVAL", "its file system does not support that"), ("EIO", "Input/output")])
@pytest.mark.parametrize(
    "arguments, expected_status", [(["up", "--foreground", "--directory=plant"], 2), (["run", "--output=run"], 3)]
)
def test_failed_directory_sync_is_named(error, cause, arguments, expected_status):
    tracer = ["strace", "-f", "-o", "trace", "-e", "trace=fsync", "-e", f"inject=fsync:error={error}"]
    command = [*tracer, PROGRAM, *arguments, write_scenario("duration_ms = 5"), *SMALL_PLANT]
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=120)
    assert result.returncode == expected_status, result.stdout + result.stderr
    assert "cannot sync the directory" in result.stderr and cause in result.stderr


@pytest.mark.exclusive
def test_realtime_gives_no_verdict_if_a_thread_of_its_monitor_is_refused():
    limits = range(25, 1000)
    index = bisect.bisect(
        limits, False, key=lambda limit: "Raise the" not in run_with_process_limit("realtime", limit).stderr)
    for limit in limits[index - 4:index]:
        result = run_with_process_limit("realtime", limit)
        assert "Raise the" not in result.stderr or (result.returncode == 3 and "Digest" not in result.stdout)


def test_results_do_not_depend_on_the_features_of_the_cpu(monkeypatch):
    """The tunable makes the C library use its functions for CPUs without FMA. Its atan2 differs for these seeds."""
    arguments = ("sweep", write_scenario("duration_ms = 60"), "--vary", "seed=23,91,149", "--jobs", 2, "--output")
    run_peerex(*arguments, "native")
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.cpu.hwcaps=-FMA,-FMA4,-AVX2")
    run_peerex(*arguments, "baseline")
    native, baseline = (json.loads(Path(name, "sweep.json").read_text())["points"] for name in ("native", "baseline"))
    assert native == baseline
