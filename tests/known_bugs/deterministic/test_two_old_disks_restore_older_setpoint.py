"""A controller misses the only setpoint, and starts with two peers that have old disks.

--control leaves those current.
"""

from harness.check import IS_CONTROL, run_check
from harness.commands import export_rows, run_scenario

SCENARIO = f"""duration_ms = 1500
plant.unit_count = 1
event = [
  {{ at_ms = 200, type = "crash", target = "u01.c4", duration_ms = 400 }},
  {{ at_ms = 300, type = "setpoint", target = "u01", value_pu = 1.005 }},
  {{ at_ms = 500, type = "crash", target = "u01.c3" }},
  {{ at_ms = 500, type = "crash", target = ["u01.[sb]*", "gateway?"], duration_ms = 100 }},
  {{ at_ms = 500, type = "crash", target = "u01.c[12]", duration_ms = 100{'' if IS_CONTROL else ', disk = "old"'} }},
]
"""


def check_bug(directory):
    run_directory, _, _ = run_scenario(directory, "run", SCENARIO)
    rows = export_rows(run_directory, "controllers", "--from-ms", 1400)
    values_pu = {round(float(row["setpoint_pu"]), 4) for row in rows if row["state"] == "driving"}
    return values_pu - {1.005}, f"the controllers drive with {values_pu}; 1.005 was acknowledged"


if __name__ == "__main__":
    run_check(check_bug)
