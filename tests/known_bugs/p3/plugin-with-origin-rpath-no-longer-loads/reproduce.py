#!/usr/bin/env python3
"""Loads a plug-in that finds its own library through $ORIGIN. --control uses an absolute run path.

Run it in the project's root, or set PEEREX_SOURCE to that directory.
"""

import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

PROGRAM = os.path.abspath(os.environ.get("PEEREX", "peerex"))
IS_CONTROL = "--control" in sys.argv
RUN_OPTIONS = ("--jobs", "1", "--force", "--output", "run")


def run_command(root: Path, *arguments: str, statuses: tuple[int, ...] = (0, 1, 3),
                program: str = PROGRAM) -> "subprocess.CompletedProcess[str]":
    result = subprocess.run([program, *arguments], capture_output=True, text=True, timeout=200, cwd=root)
    if result.returncode not in statuses:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
    return result


def run_trial(root: Path) -> tuple[bool, str]:
    source = Path(os.environ.get("PEEREX_SOURCE", ".")).resolve()
    (root / "helper.c").write_text("int get_gain(void) { return 1; }\n")
    subprocess.run(["cc", "-shared", "-fPIC", "helper.c", "-o", "libhelper.so"], check=True, cwd=root)
    subprocess.run(["cc", "-shared", "-fPIC", f"-I{source}/include", f"{source}/examples/pid_regulator.c",
                    "-o", "law.so", "-lm", "-L.", "-Wl,--no-as-needed", "-lhelper",
                    f"-Wl,-rpath,{root if IS_CONTROL else '$ORIGIN'}"], check=True, cwd=root)
    (root / "scenario.toml").write_text("duration_ms = 500\nplant.unit_count = 1\n")
    result = run_command(root, "run", "scenario.toml", *RUN_OPTIONS, "--set", "regulator.plugin=law.so",
                         statuses=(0, 2))
    return result.returncode != 0, (result.stdout + result.stderr).splitlines()[-1]


def main() -> int:
    try:
        with tempfile.TemporaryDirectory(prefix="peerex-reproduce-") as directory:
            has_bug, observation = run_trial(Path(directory))
        print(("BUG: " if has_bug else "OK: ") + " ".join(observation.split()))
        return int(has_bug)
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS FAILURE: {error!r}")
        return 2


if __name__ == "__main__":
    sys.exit(main())
