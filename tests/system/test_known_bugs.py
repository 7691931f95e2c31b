"""Runs the scripts of tests/known_bugs, each of which shows one bug. The README there explains their directories."""

import os
import subprocess
import sys

import pytest

from namespaces import require_namespace
from program import PROGRAM, SOURCE_DIRECTORY

BUG_DIRECTORY = SOURCE_DIRECTORY / "tests/known_bugs"
SEARCH_PATH = f"{BUG_DIRECTORY}:{SOURCE_DIRECTORY}/tests/system"
BUG_STATUS = 10
INCOMPLETE_STATUS = 11
IS_CONTROL = bool(os.environ.get("PEEREX_CONTROL"))

pytestmark = pytest.mark.known_bug


class KnownBugError(Exception):
    """A script has observed its bug."""


def list_scripts(kind, *marks):
    expected_failure = pytest.mark.xfail(not IS_CONTROL and kind != "fixed", strict=kind == "deterministic",
                                         raises=KnownBugError, reason="known issue")
    return [pytest.param(path, id=f"{kind}/{path.stem.removeprefix('test_')}", marks=[expected_failure, *marks])
            for path in sorted(BUG_DIRECTORY.glob(f"{kind}/test_*.py"))]


# The longer scripts come first, so that parallel jobs end together.
@pytest.mark.parametrize("path", [
    *list_scripts("large", pytest.mark.skipif(not os.environ.get("PEEREX_LARGE_TESTS"),
                                              reason="needs minutes and gigabytes; set PEEREX_LARGE_TESTS=1")),
    *list_scripts("timing"), *list_scripts("deterministic"), *list_scripts("fixed")])
def test_bug_is_absent(path):
    require_namespace(["unshare", *(["--map-root-user"] if os.geteuid() else []), "--net", "--pid", "--fork",
                       "--mount-proc"])
    result = subprocess.run([sys.executable, "-B", path, *(["--control"] if IS_CONTROL else [])],
                            env=os.environ | {"PYTHONPATH": SEARCH_PATH, "PEEREX_PROGRAM": str(PROGRAM)},
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace")
    print(result.stdout)
    last_line = result.stdout.strip().rpartition("\n")[2]
    if result.returncode == BUG_STATUS:
        raise KnownBugError(last_line)
    if result.returncode == INCOMPLETE_STATUS and path.parent.name == "timing" and not IS_CONTROL:
        pytest.skip(f"{path.stem} did not reach its trigger: {last_line}")
    assert result.returncode == 0, last_line
