"""Tries three statements of the manual, if it still makes them. --control tries their corrected forms."""

import re
from pathlib import Path

from harness.check import IS_CONTROL, SOURCE_DIRECTORY, run_check
from harness.commands import run_program
from harness.plant import Plant


def has_statement(page, text):
    return text in " ".join((SOURCE_DIRECTORY / "docs" / page).read_text().split())


def check_bug(root):
    Path("plant.toml").write_text("plant.unit_count = 1\n" + ("generator.h = 4.2\n" if IS_CONTROL else ""))
    plant = Plant(root / "plant").start("plant.toml")
    fault = ["fault", "grid_fault", "duration_ms=300", *(["reactance_pu=0.5"] if IS_CONTROL else [])]
    setpoint = ["setpoint", "station", *([0] if IS_CONTROL else []), "--mode", "off"]
    is_true = {
        ("guide/plant.md", "prints every value"): re.search(r"\bh = ", run_program("show", "plant.toml").stdout),
        ("backups.md", "fault grid_fault duration_ms=300 peerex"):
            plant.run_command(*fault, expected=None).returncode != 2,
        ("joint-control.md", "Optional, and unused"):
            "VALUE is required" not in plant.run_command(*setpoint, expected=None).stderr,
    }
    false_statements = [key for key, value in is_true.items() if not value and has_statement(*key)]
    return false_statements, f"false statements: {false_statements}"


if __name__ == "__main__":
    run_check(check_bug)
