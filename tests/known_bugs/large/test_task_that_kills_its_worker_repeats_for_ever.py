"""One point of a sweep exceeds the memory limit of each worker, whose supervisor kills and restarts the whole worker.

--control kills only the task's process, as the kernel does without a group limit."""

import os
import signal
import subprocess
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from harness.check import IS_CONTROL, PROGRAM, SOURCE_DIRECTORY, run_check, run_shell

MEMORY_LIMIT_BYTES = 200 << 20
MAX_KILL_COUNT = 13
QUEUE_OPTION = ["--queue", "nats://127.0.0.1:4222"]
LEAK = "  if (input->parameters[7] == 2) memset(leak = malloc(1 << 18), 1, 1 << 18), usleep(1000);\n  return command;"


def find_large_process(session_id):
    rows = subprocess.run(["ps", "--sid", str(session_id), "-o", "pid=,rss="], text=True, capture_output=True).stdout
    return next(
        (int(pid) for pid, size in map(str.split, rows.splitlines()) if int(size) << 10 > MEMORY_LIMIT_BYTES), None
    )


def kill_session(process):
    for pid in subprocess.run(
        ["ps", "--sid", str(process.pid), "-o", "pid="], text=True, capture_output=True
    ).stdout.split():
        with suppress(ProcessLookupError):
            os.kill(int(pid), signal.SIGKILL)
    process.wait()


def check_bug(directory):
    with tempfile.TemporaryDirectory() as name:
        directory, source, processes = Path(name), SOURCE_DIRECTORY, []

        def start_process(*command):
            with open(directory / f"{command[1].strip('-')}.log", "a") as log:
                processes.append(
                    subprocess.Popen(command, cwd=directory, stdout=log, stderr=log, start_new_session=True)
                )
            return processes[-1]

        text = Path(source, "examples/pid_regulator.c").read_text().replace("  return command;", LEAK)
        (directory / "law.c").write_text(
            "#include <stdlib.h>\n#include <string.h>\n#include <unistd.h>\nvoid* volatile leak;\n" + text
        )
        run_shell(f"cd {directory} && cc -O2 -shared -fPIC -I {source}/include law.c -o law.so")
        (directory / "scenario.toml").write_text("duration_ms = 1500\n[plant]\nunit_count = 1\n")
        start_process("nats-server", "-js", "-a", "127.0.0.1", "-sd", name)
        time.sleep(1)
        worker_command = [PROGRAM, "worker", *QUEUE_OPTION, "--jobs", "1", "--allow-plugins", "--directory", name]
        worker = start_process(*worker_command)
        submitter = start_process(
            PROGRAM, "sweep", "scenario.toml", *QUEUE_OPTION, "--output", "sweep", "--set", "regulator.plugin=law.so",
            "--vary", "regulator.plugin_p8=1,2,3",
        )
        kill_count, deadline = 0, time.monotonic() + 300
        while submitter.poll() is None and kill_count < MAX_KILL_COUNT:
            assert time.monotonic() < deadline, f"only {kill_count} kills in 300 s"
            if pid := find_large_process(worker.pid):
                kill_count += 1
                if IS_CONTROL:
                    os.kill(pid, signal.SIGKILL)
                else:
                    kill_session(worker)
                    worker = start_process(*worker_command)
            time.sleep(0.1)
        assert kill_count > 0, (directory / "sweep.log").read_text()
        return (
            submitter.poll() is None,
            (
                f"the task was killed {kill_count} times; the submitter's exit status: "
                f"{submitter.poll()}; its last line: {(directory / 'sweep.log').read_text().splitlines()[-1:]}"
            ),
        )


if __name__ == "__main__":
    run_check(check_bug)
