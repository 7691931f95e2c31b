"""Runs the reproducer of each open bug. It exits with 1 if its bug shows, 0 if not, and 2 if its harness failed."""

import os
import shlex
import signal
import subprocess
from pathlib import Path

import pytest
from program import PROGRAM, SOURCE_DIRECTORY

LOCAL_DIRECTORY = SOURCE_DIRECTORY / "tests/known_bugs"
SEARCH_DIRECTORIES = [LOCAL_DIRECTORY, SOURCE_DIRECTORY.parent / "shared/bugs"]
TIMEOUT_S = 600
# These reproducers name their own plug-in in a scenario file.
PLUGIN_WRAPPER = """#!/bin/sh
case $1 in run | host | up) set -- "$@" --allow-plugins ;; esac
exec {program} "$@"
"""


def list_open_bugs():
    for line in (LOCAL_DIRECTORY / "open_bugs.txt").read_text().splitlines():
        if not line.startswith("#"):
            name, *flags = line.split()
            mark = pytest.mark.xfail(strict="strict" in flags, reason="known issue")
            yield pytest.param(name, "plugin" in flags, id=name, marks=mark)


@pytest.mark.known_bug
@pytest.mark.parametrize("name, loads_plugin", list_open_bugs())
def test_bug_does_not_show(name, loads_plugin):
    scripts = [path for directory in SEARCH_DIRECTORIES if (path := directory / name / "reproduce.py").exists()]
    if not scripts:
        pytest.skip(f"none of {SEARCH_DIRECTORIES} has the reproducer")
    if "PEEREX_OLD" in scripts[0].read_text() and "PEEREX_OLD" not in os.environ:
        pytest.skip("PEEREX_OLD must name a build of commit f4528c2")
    program = Path("peerex").resolve() if loads_plugin else PROGRAM
    if loads_plugin:
        program.write_text(PLUGIN_WRAPPER.format(program=shlex.quote(str(PROGRAM))))
        program.chmod(0o755)
    environment = {**os.environ, "PEEREX": str(program), "PEEREX_SOURCE": str(SOURCE_DIRECTORY),
                   "PYTHONDONTWRITEBYTECODE": "1"}
    with open("output", "w") as output, subprocess.Popen(
            scripts[0], env=environment, stdin=subprocess.DEVNULL, stdout=output, stderr=output,
            start_new_session=True) as process:
        try:
            process.wait(TIMEOUT_S)
        finally:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
    assert process.returncode == 0, Path("output").read_text(errors="replace")
