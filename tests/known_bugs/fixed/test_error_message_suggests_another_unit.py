"""Checks the suggestion for a target that is a valid name of the wrong kind."""

import re

from harness.check import IS_CONTROL, run_check
from harness.commands import run_program


def check_bug(directory):
    cases = (
        [("crash", "u2.c1", "u02")] if IS_CONTROL else [("crash", "u02", "u02"), ("load_rejection", "u06.c1", "u06")]
    )
    problems = []
    for event_type, target, expected_unit in cases:
        text = f'[plant]\nunit_count = 6\n[[event]]\nat_ms = 1\ntype = "{event_type}"\ntarget = "{target}"\n'
        (directory / "scenario.toml").write_text(text)
        message = run_program("show", "scenario.toml", expected=(2,)).stderr
        match = re.search(r'did you mean "(.*?)"', message)
        if match and not match[1].startswith(expected_unit):
            problems.append(f'{event_type} of "{target}" suggests "{match[1]}"')
    return bool(problems), "; ".join(problems) or "no suggestion names another unit"


if __name__ == "__main__":
    run_check(check_bug)
