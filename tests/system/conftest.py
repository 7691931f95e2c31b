"""Fixtures for the tests that drive the program from outside."""

import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from ports import release_new_ports

pytest.register_assert_rewrite("program")


@pytest.fixture(autouse=True)
def enter_temporary_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    """Runs each test in its own directory and then deletes it, because run directories are large."""
    monkeypatch.chdir(tmp_path)
    with release_new_ports():
        yield
    shutil.rmtree(tmp_path)
