"""Measures setpoint acknowledgement times, from real HTTP clients, on the running reference plant.

The requests arrive during the record dump. gateway1 and a controller are killed after the 100th.
"""

import argparse
import signal
import statistics
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "tests/system"))

from running_plant import start_plant  # noqa: E402
from setpoint_load import run_setpoint_load  # noqa: E402

REQUEST_COUNT = 600
# An earlier stop can leave the voltage undecided, because the swing after the grid fault has not yet decayed.
STOP_TIME_MS = 10000


def format_quantiles(times_ms: list[float]) -> str:
    p99_ms = sorted(times_ms)[len(times_ms) * 99 // 100]
    return f"{statistics.median(times_ms):.1f}/{p99_ms:.1f}/{max(times_ms):.1f} ms"


def measure_latencies(seed: int, job_count: int) -> str:
    with tempfile.TemporaryDirectory() as directory, start_plant(
            "--history-mib", 2000, "--jobs", job_count, directory=directory) as plant:
        def kill_nodes() -> None:
            plant.signal_node("gateway1", signal.SIGKILL)
            plant.signal_node("u01.c1", signal.SIGKILL)

        plant.wait_for_time(plant.inject_fault("grid_fault", "reactance_pu=0.1", "duration_ms=100") + 100)
        replies = run_setpoint_load(plant, REQUEST_COUNT, {100: kill_nodes}, seed)
        plant.wait_for_time(STOP_TIME_MS)
        plant.run_command("down")
        history_ms = [(float(row["replied_us"]) - float(row["sent_us"])) / 1000
                      for row in plant.export_table("setpoints") if row["result"] == "acknowledged"]
    wall_ms = [1000 * (reply.replied_wall_s - reply.sent_wall_s) for reply in replies]
    return (f"history {format_quantiles(history_ms)}, "
            f"socket {format_quantiles([reply.latency_ms for reply in replies])}, wall {format_quantiles(wall_ms)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", nargs="*", type=int, default=[1, 2, 3])
    parser.add_argument("--jobs", type=int, default=8)
    arguments = parser.parse_args()
    for seed in arguments.seeds:
        print(f"seed {seed}, median/p99/maximum: {measure_latencies(seed, arguments.jobs)}", flush=True)


if __name__ == "__main__":
    main()
