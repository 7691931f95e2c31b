"""A plug-in aborts in the controllers of an `inprocess` run. --control uses `lockstep`."""

from pathlib import Path

from harness.check import IS_CONTROL, SOURCE_DIRECTORY, run_check, run_shell
from harness.commands import run_program

SCENARIO = """duration_ms = 400
plant.unit_count = 1
regulator.plugin = "law.so"
event = [{ at_ms = 100, type = "sensor_fault", target = "u01.s*", mode = "gain", gain = 0.985 }]
"""


def check_bug(directory):
    text = (SOURCE_DIRECTORY / "examples/pid_regulator.c").read_text()
    assert "  return command;" in text
    text = text.replace("  return command;", "  if (error_pu > 0.013) __builtin_trap();\n  return command;")
    Path("law.c").write_text(text)
    run_shell(f"cc -O2 -shared -fPIC -I {SOURCE_DIRECTORY}/include law.c -o law.so")
    Path("scenario.toml").write_text(SCENARIO)
    result = run_program("run", "scenario.toml", "--allow-plugins", "--output", "run", "--jobs", 1, "--runtime",
                         "lockstep" if IS_CONTROL else "inprocess", expected=(1, 3))
    has_report = (directory / "run/report.json").exists()
    return not has_report, f"exit status {result.returncode}; has_report is {has_report}"


if __name__ == "__main__":
    run_check(check_bug)
