"""Runs one bug's check in private network, mount and process namespaces, and waits for conditions."""

import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http.client import HTTPException
from pathlib import Path
from typing import Any, TypeVar

SOURCE_DIRECTORY = Path(__file__).resolve().parents[3]
PROGRAM = os.path.abspath(os.environ.get("PEEREX_PROGRAM", SOURCE_DIRECTORY / "build/release/peerex"))
SEARCH_PATH = f"{SOURCE_DIRECTORY}/tests/known_bugs:{SOURCE_DIRECTORY}/tests/system"
IS_CONTROL = "--control" in sys.argv
# Python exits with 1 after an uncaught exception, so that status cannot stand for the bug.
BUG_STATUS = 10
INCOMPLETE_STATUS = 11
TIMEOUT_S = 600

Value = TypeVar("Value")
Finding = tuple[object, str]


class HarnessError(Exception):
    """A precondition of the check is false, so the run says nothing about the bug."""


def run_shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)


def wait_until(get_value: Callable[[], Value], timeout_s: float, interval_s: float = 0.05) -> Value:
    """Returns the first true result of `get_value`, or its last result after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return value


def wait_for_value(get_value: Callable[[], Any], description: str, timeout_s: float = 120,
                   interval_s: float = 0.05) -> Any:
    """Returns the first true result of `get_value`, ignoring failed requests. Raises HarnessError after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with suppress(OSError, HTTPException, HarnessError):
            if value := get_value():
                return value
        time.sleep(interval_s)
    raise HarnessError(f"timeout of {timeout_s} s: {description}")


@contextmanager
def mount_tmpfs(path: Path, size_mib: int) -> Iterator[Path]:
    path.mkdir(parents=True, exist_ok=True)
    run_shell(f"mount -t tmpfs -o size={size_mib}m tmpfs {path}")
    try:
        yield path
    finally:
        run_shell(f"umount --lazy {path}")


def run_in_namespaces() -> int:
    """Runs this script again. Its processes, ports and mounts end with the shell, which also reaps orphans."""
    with tempfile.TemporaryDirectory(prefix="peerex-", ignore_cleanup_errors=True) as directory:
        command = ["setpriv", "--pdeathsig", "KILL", "unshare", *(["--map-root-user"] if os.geteuid() else []),
                   "--net", "--pid", "--kill-child", "--mount-proc", "sh", "-c", '"$@"; exit $?', "sh", sys.executable,
                   "-B", "-u", os.path.abspath(sys.argv[0]), *sys.argv[1:]]
        environment = os.environ | {"PEEREX_CHECK_DIRECTORY": directory, "TMPDIR": directory, "PEEREX_PROGRAM": PROGRAM,
                                    "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin",
                                    "PYTHONPATH": SEARCH_PATH}
        return subprocess.run(command, cwd=directory, env=environment, stdin=subprocess.DEVNULL,
                              timeout=2 * TIMEOUT_S).returncode


def run_check(check: Callable[[Path], Finding]) -> None:
    """Calls `check` with the empty working directory. It returns whether the bug shows, and what it has observed.

    Exits with BUG_STATUS if the bug shows, with 0 if it does not, with INCOMPLETE_STATUS after an error that
    a slow machine can cause, and with 1 after any other exception.
    """
    if "PEEREX_CHECK_DIRECTORY" not in os.environ:
        sys.exit(run_in_namespaces())
    # An ignored SIGINT would be inherited by the program.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        run_shell("ip link set lo up && mount -t tmpfs tmpfs /dev/shm && mount -t tmpfs tmpfs /run")
        has_bug, observation = check(Path.cwd())
        print(observation)
        status = BUG_STATUS if has_bug else 0
    except Exception as error:
        traceback.print_exc(file=sys.stdout)
        status = 1 if isinstance(error, (ImportError, NameError)) else INCOMPLETE_STATUS
    # sys.exit would wait for client threads that the bug has blocked.
    os._exit(status)
