"""Measures the fraction of fresh bridge cycles of the realtime runtime under three faults.

In each run a controller is stopped and continued, another is killed, and a LAN process is killed, all from outside.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

# The fraction of the run after which each signal is sent.
FAULTS = (
    (0.2, "u01.c1", signal.SIGSTOP),
    (0.3, "u01.c1", signal.SIGCONT),
    (0.45, "u01.c2", signal.SIGKILL),
    (0.7, "lan.a", signal.SIGKILL),
)
WARM_UP_S = 0.128
MIN_FRESH_CYCLE_PCT = 99.9


def run_case(program: Path, unit_count: int, speed: float, duration_s: float) -> Any:
    """Returns the run's report.json. duration_s is in plant time."""
    with tempfile.TemporaryDirectory() as directory:
        scenario = Path(directory, "scenario.toml")
        scenario.write_text(
            f"duration_ms = {duration_s * 1000}\nplant.unit_count = {unit_count}\noperators.rate_per_s = 20\n"
        )
        output = Path(directory, "run")
        command = [program, "run", scenario, "--output", output, "--runtime", "realtime", "--speed", speed]
        with subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL) as launcher:
            while not (output / "processes.json").exists() and launcher.poll() is None:
                time.sleep(0.01)
            start_s = time.monotonic()
            for fraction, name, signal_number in FAULTS:
                time.sleep(max(0, start_s + (WARM_UP_S + fraction * duration_s) / speed - time.monotonic()))
                os.kill(json.loads((output / "processes.json").read_text())[name], signal_number)
        return json.loads((output / "report.json").read_text())


def format_result(report: Any) -> str:
    realtime = report["realtime"]
    safety_violation_count = sum(promise["safety_violation_count"] for promise in report["promises"].values())
    is_target_met = (
        realtime["fresh_cycle_pct"] >= MIN_FRESH_CYCLE_PCT
        and realtime["max_unexplained_miss_run"] < 2
        and safety_violation_count == 0
    )
    quantiles = ", ".join(
        f"{name} " + "/".join(f"{realtime[name][key]:.0f}" for key in ("p50_us", "p99_us", "p999_us", "max_us"))
        for name in ("latency", "wake_lateness")
    )
    return (
        f"{'met' if is_target_met else 'MISSED'}, fresh {realtime['fresh_cycle_pct']:.4f}%, "
        f"unexplained {realtime['unexplained_miss_count']} (run {realtime['max_unexplained_miss_run']}), "
        f"safety violations {safety_violation_count}, stalls {realtime['host_stalls']['sample_count']}, {quantiles} us"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=["1:1:60"], metavar="UNITS:SPEED:PLANT_SECONDS")
    parser.add_argument("--program", type=Path, default=Path("build/release/peerex"))
    arguments = parser.parse_args()
    for case in arguments.cases:
        unit_count, speed, duration_s = case.split(":")
        report = run_case(arguments.program, int(unit_count), float(speed), float(duration_s))
        print(f"{case} {format_result(report)}", flush=True)


if __name__ == "__main__":
    main()
