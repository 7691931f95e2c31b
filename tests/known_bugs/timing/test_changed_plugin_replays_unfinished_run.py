"""Stops all hosts without `down`, changes the plug-in's gain, and starts them with `--set plugin_checksums=any`.

--control keeps the plug-in."""

import re
import subprocess
import time
from pathlib import Path

from harness.check import IS_CONTROL, PROGRAM, SOURCE_DIRECTORY, run_check, run_shell
from harness.hosts import Cluster

NAMES = "abc"


def build_plugin(directory, gain):
    source = SOURCE_DIRECTORY
    text = Path(source, "examples/pid_regulator.c").read_text()
    assert "kProportionalGain = 11" in text
    (directory / "law.c").write_text(text.replace("kProportionalGain = 11", f"kProportionalGain = {gain}"))
    run_shell(f"cd {directory} && cc -O2 -shared -fPIC -I {source}/include law.c -o law.so")


def find_digest(text):
    return (re.findall(r"^Digest: (\w+)", text, re.MULTILINE) or [None])[-1]


def check_bug(_):
    cluster = Cluster(
        {"a": "stations = [1]", "b": "", "c": ""},
        ["--set", "plant.unit_count=1", "--jobs", "1", "--set", "regulator.plugin=law.so"],
    )
    build_plugin(cluster.directory, 11)
    cluster.start_plant(NAMES)
    assert cluster.send_request("a", "units/u01/setpoint", {"value_pu": 1.004})[0] == 200
    time.sleep(4)
    for name in NAMES:
        cluster.processes[name].terminate()
    assert all(cluster.wait_for_exit(name, 30) == 3 for name in NAMES), "a host did not exit after SIGTERM"
    build_plugin(cluster.directory, 11 if IS_CONTROL else 12)
    cluster.arguments += ["--set", "plugin_checksums=any"]
    for name in NAMES:
        cluster.start_host(name)
    time.sleep(8)
    statuses = {name: cluster.processes[name].poll() for name in NAMES}
    if set(statuses.values()) == {2}:
        return False, "the changed plug-in is refused"
    if cluster.fetch_status("a") is None:
        return True, f"exit statuses {statuses}; host a: {cluster.read_log('a').splitlines()[-1]}"
    exit_status, _ = cluster.run_command("a", "down")
    cluster.wait_for_exit("a", 20)
    replay = subprocess.run(
        [PROGRAM, "run", "a/replay.toml", "--allow-plugins", "--output", "replay"], cwd=cluster.directory, text=True,
        capture_output=True,
    )
    digests = find_digest(cluster.read_log("a")), find_digest(replay.stdout)
    return (
        digests[0] != digests[1],
        f"down exited with {exit_status}; digests of run and replay: {digests} {replay.stderr[-200:]}",
    )


if __name__ == "__main__":
    run_check(check_bug)
