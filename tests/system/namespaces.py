"""The precondition of tests that need a Linux namespace."""

import os
import shlex
import subprocess

import pytest


def require_namespace(command: list[str]) -> None:
    """Skips the test if `command` cannot create its namespace. In CI the test fails instead."""
    if subprocess.run([*command, "true"]).returncode != 0:
        message = f"this user cannot run `{shlex.join(command)}`"
        assert not os.environ.get("CI"), message
        pytest.skip(message)
