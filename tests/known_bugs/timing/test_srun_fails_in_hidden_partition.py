"""`srun peerex host` must work for an ordinary user in a partition with Hidden=YES. --control uses Hidden=NO.

Needs root. It starts a private Slurm cluster in its own network namespace, and runs the job as the user nobody.
"""

import os
import pwd
import shutil
import socket
import subprocess

from harness.check import IS_CONTROL, PROGRAM, TIMEOUT_S, HarnessError, run_check, run_shell, wait_for_value

NODE_NAMES = ["n1", "n2"]


def write_configuration(directory):
    host_name = socket.gethostname().split(".")[0]
    lines = [
        "ClusterName=peerex", f"SlurmctldHost={host_name}(127.0.0.1)", "SlurmctldPort=21800", "SlurmUser=root",
        f"AuthInfo=socket={directory}/munge.socket", f"StateSaveLocation={directory}", f"SlurmdSpoolDir={directory}/%n",
        f"SlurmctldPidFile={directory}/controller.pid", f"SlurmdPidFile={directory}/%n.pid",
        "ProctrackType=proctrack/linuxproc", "SlurmdParameters=config_overrides", "ReturnToService=2",
    ]
    lines += [
        f"NodeName={name} NodeHostname={host_name} NodeAddr=127.0.0.{2 + index} Port={21801 + index} CPUs=2"
        for index, name in enumerate(NODE_NAMES)
    ]
    lines.append(f"PartitionName=project Nodes=ALL Default=YES Hidden={'NO' if IS_CONTROL else 'YES'}")
    (directory / "slurm.conf").write_text("\n".join(lines) + "\n")


def check_bug(directory):
    # Slurm resolves addresses with AI_ADDRCONFIG, which needs an IPv4 address other than 127.0.0.1.
    run_shell("ip address add 192.0.2.1/32 dev lo")
    directory.chmod(0o755)
    write_configuration(directory)
    environment = {"PATH": "/usr/sbin:/usr/bin:/bin", "SLURM_CONF": str(directory / "slurm.conf")}

    def start_daemon(*arguments):
        subprocess.Popen(
            arguments, env=environment, cwd=directory, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL, start_new_session=True,
        )

    def count_idle_nodes():
        return (
            subprocess.run(
                ["sinfo", "--all", "--noheader", "--Node", "--format=%t"], env=environment, capture_output=True,
                text=True,
            )
            .stdout.split()
            .count("idle")
        )

    subprocess.run(["mungekey", "--keyfile", directory / "munge.key"], env=environment, check=True)
    start_daemon(
        "munged", "--foreground", "--force", f"--socket={directory}/munge.socket",
        *(f"--{kind}-file={directory}/munge.{kind}" for kind in ("key", "pid", "seed")),
    )
    wait_for_value((directory / "munge.socket").exists, "munged")
    start_daemon("slurmctld", "-D")
    for name in NODE_NAMES:
        start_daemon("slurmd", "-D", "-N", name)
    wait_for_value(lambda: count_idle_nodes() == len(NODE_NAMES), "idle nodes")

    user = pwd.getpwnam("nobody")
    job_directory = directory / "job"
    job_directory.mkdir()
    os.chown(job_directory, user.pw_uid, user.pw_gid)
    program = shutil.copy(PROGRAM, directory / "peerex")
    (job_directory / "scenario.toml").write_text("duration_ms = 200\n[plant]\nunit_count = 1\n")

    def run_as_user(*arguments):
        return subprocess.run(
            arguments, env=environment, cwd=job_directory, user=user.pw_uid, group=user.pw_gid, extra_groups=[],
            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=TIMEOUT_S,
        )

    srun = ["srun", "--partition=project", f"--nodes={len(NODE_NAMES)}", "--exclusive"]
    for arguments in ([program, "keygen", "plant.key"], [*srun, "true"]):
        if (result := run_as_user(*arguments)).returncode != 0:
            raise HarnessError(f"{arguments} exited with {result.returncode}: {result.stdout}")
    result = run_as_user(*srun, program, "host", "scenario.toml", "--output", "result")
    if result.returncode == 0:
        return False, "srun peerex host passed"
    return (
        True,
        f"`srun true` works, but `srun peerex host` exited with {result.returncode}: "
        + " ".join(result.stdout.split())[:200],
    )


if __name__ == "__main__":
    run_check(check_bug)
