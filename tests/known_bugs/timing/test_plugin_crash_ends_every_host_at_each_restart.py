"""A plug-in fails an assertion on a large error, in a helper thread. An operator injects a grid fault that causes one.

--control evaluates the same assertion in the calling thread."""

import time
from pathlib import Path

from harness.check import IS_CONTROL, SOURCE_DIRECTORY, run_check, run_shell, wait_until
from harness.hosts import Cluster

NAMES = "abc"
HEADER = """#include <assert.h>
#include <pthread.h>
static void* check_error(void* error_pu) {
  assert(*(double*)error_pu < 0.1);
  return 0;
}
"""
THREAD_CALL = "pthread_t thread; pthread_create(&thread, 0, check_error, (void*)&error_pu); pthread_join(thread, 0);"
DIRECT_CALL = "check_error((void*)&error_pu);"


def build_plugin(directory, call):
    source = SOURCE_DIRECTORY
    text = Path(source, "examples/pid_regulator.c").read_text()
    assert "  return command;" in text
    (directory / "law.c").write_text(
        HEADER + text.replace("  return command;", f"  if (error_pu > 0.05) {{ {call} }}\n  return command;")
    )
    run_shell(f"cd {directory} && cc -O2 -shared -fPIC -pthread -I {source}/include law.c -o law.so")


def restart_hosts(cluster):
    """Starts all hosts again and runs `down` as early as possible. Returns whether that has ended the run."""
    for name in NAMES:
        cluster.kill_host(name)
    for name in NAMES:
        cluster.start_host(name)
    wait_until(lambda: cluster.fetch_status("a") or cluster.processes["a"].poll() is not None, 5)
    cluster.run_command("a", "down", timeout_s=40)
    wait_until(lambda: all(process.poll() is not None for process in cluster.processes.values()), 8)
    return any("Verdict since `up`" in cluster.read_log(name) for name in NAMES)


def check_bug(_):
    cluster = Cluster(
        {"a": "stations = [1]", "b": "", "c": ""},
        ["--set", "plant.unit_count=1", "--jobs", "1", "--set", "regulator.plugin=law.so"],
    )
    build_plugin(cluster.directory, DIRECT_CALL if IS_CONTROL else THREAD_CALL)
    cluster.start_plant(NAMES)
    assert cluster.send_request("a", "units/u01/setpoint", {"value_pu": 1.004})[0] == 200
    paths = [cluster.directory / name / "operator/replication/replica-s1/manifest-1" for name in NAMES]
    manifests = {path: path.read_bytes() for path in paths}
    assert wait_until(lambda: all(path.read_bytes() != manifests[path] for path in paths), 70), "no checkpoint"
    cluster.send_request("a", "faults", {"type": "grid_fault", "reactance_pu": 0.05, "duration_ms": 80})
    time.sleep(6)
    exited_names = [name for name in NAMES if cluster.processes[name].poll() is not None]
    if restart_hosts(cluster):
        return False, f"`down` has ended the run; hosts that had exited: {exited_names}"
    for name in NAMES:
        cluster.kill_host(name)
    backup_statuses = [cluster.run_command(name, "backup", f"{name}.tar.zst")[0] for name in NAMES]
    return (
        True,
        (
            f"hosts {exited_names} exited; after a restart of all hosts, `down` cannot end the run; "
            f"exit statuses of backup: {backup_statuses}"
        ),
    )


if __name__ == "__main__":
    run_check(check_bug)
