"""Kills a program, or fails its call, at each of its file-system calls, with libraries/file_fault.c.

A test records the calls of an undisturbed trial, and repeats the trial with each FileFault of select_faults().
"""

import errno
import os
from collections import Counter
from collections.abc import Callable
from contextlib import chdir
from dataclasses import dataclass
from pathlib import Path
from shutil import rmtree
from zlib import crc32

from program import build_library

KILL = 0
READING_FUNCTIONS = {"open", "stat", "lstat", "read", "pread"}
ALLOCATING_FUNCTIONS = {"create", "write", "pwrite", "sendfile", "mkdir", "link", "linkat", "symlink", "rename"}
# With this variable set to 1, the tests inject every fault instead of their samples.
IS_EXHAUSTIVE = os.environ.get("PEEREX_ALL_FILE_FAULTS") == "1"


@dataclass(frozen=True)
class FileFault:
    """The call `index` among those with the name `call` fails with `error_number`, or its process group is killed."""

    library: str
    call: str = ""
    index: int = 0
    error_number: int = KILL

    def make_environment(self, directory: object) -> dict[str, str]:
        """For a program that leads its own process group. Only its calls below `directory` count."""
        selection = {"FILE_FAULT_CALL": self.call, "FILE_FAULT_INDEX": str(self.index),
                     "FILE_FAULT_ERRNO": str(self.error_number), "FILE_FAULT_MARKER": os.path.abspath("fault.marker")}
        return {"LD_PRELOAD": self.library, "FILE_FAULT_ROOT": os.path.abspath(str(directory)),
                **(selection if self.call else {"FILE_FAULT_LOG": os.path.abspath("calls.txt")})}

    def has_occurred(self) -> bool:
        return Path("fault.marker").exists()


def list_faults(library: str, calls: list[str]) -> list[FileFault]:
    """Calls of one name differ only in their numbers, so it selects the first or the middle one. A kill before a call
    that changes nothing equals one before the next call that does."""
    faults = []
    for call, count in sorted(Counter(calls).items()):
        function = call.split()[0]
        error_numbers = [errno.ENOSPC if function in ALLOCATING_FUNCTIONS else errno.EIO]
        error_numbers += [errno.EMFILE] if function == "open" else []
        error_numbers += [] if function in READING_FUNCTIONS | {"fsync", "fdatasync"} else [KILL]
        faults += [FileFault(library, call, index, error_number)
                   for index in sorted({0, min(count // 2, 6)}) for error_number in error_numbers]
    return faults


def run_with_file_faults(run_trial: Callable[[FileFault], None], shard: int, shard_count: int,
                         sampling_interval: int = 1) -> None:
    """Calls `run_trial` without a fault, and then with each fault of the shard, each time in an empty directory. Only
    one fault in `sampling_interval` is in any shard."""
    library = build_library("file_fault.c")
    Path("reference").mkdir()
    with chdir("reference"):
        run_trial(FileFault(library))
    faults = list_faults(library, Path("reference/calls.txt").read_text().splitlines())
    modulus = shard_count * (1 if IS_EXHAUSTIVE else sampling_interval)
    assert faults
    selected_faults = [fault for fault in faults
                       if crc32(f"{fault.call} {fault.index} {fault.error_number}".encode()) % modulus == shard]
    occurred_count = 0
    for fault in selected_faults:
        print(fault)
        Path("trial").mkdir()
        with chdir("trial"):
            run_trial(fault)
            occurred_count += fault.has_occurred()
        rmtree("trial")
    # A few calls depend on timing.
    assert occurred_count > 0 or len(selected_faults) < 4
