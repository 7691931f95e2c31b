"""A controller must rejoin within 10 cycles while its peers regain their sensors. --control omits the grid fault."""

from harness.check import IS_CONTROL, run_check
from harness.commands import list_clauses, run_scenario

SCENARIO = """duration_ms = 430
seed = 426947960
start = "cold"
plant.unit_count = 3
event = [
  {grid_fault}
  {{ at_ms = 145, type = "isolate", target = "u02.s5", duration_ms = 235 }},
  {{ at_ms = 146, type = "isolate", target = "u02.s2", duration_ms = 235 }},
  {{ at_ms = 150, type = "isolate", target = "u02.s1", duration_ms = 234 }},
  {{ at_ms = 153, type = "isolate", target = "u02.c4", duration_ms = 240 }},
  {{ at_ms = 156, type = "isolate", target = "u02.s6", duration_ms = 230 }},
  {{ at_ms = 157, type = "isolate", target = "u02.s4", duration_ms = 230 }},
  {{ at_ms = 164, type = "isolate", target = "u02.s3", duration_ms = 236, from = [
      "u02.c[123]", "u02.b[23458]", "gateway?"] }},
]
"""
GRID_FAULT = '{ at_ms = 122, type = "grid_fault", duration_ms = 35, reactance_pu = 0.18 },'


def check_bug(directory):
    _, _, report = run_scenario(directory, "run", SCENARIO.format(grid_fault="" if IS_CONTROL else GRID_FAULT))
    return "slow_rejoin" in list_clauses(report), f"the slowest took {report['metrics']['max_rejoin_cycles']} cycles"


if __name__ == "__main__":
    run_check(check_bug)
