# Whether a study's failures of 300 ms stand for lasting ones

**Problem.** A study injects each failure for 300 ms by default, and nobody had shown that a lasting one has the same verdict.

**Method.** `scenarios/contingency.toml` with `--extended`, once with the default and once with `--failure-ms 4400`, which outlasts the scenario from each moment. The plants had three sensors and two bridges
in a unit, and two units, or four in the custom topology of `two-halls.plant.toml`. Each ran with the operators' traffic, and again in joint control of the bus voltage.

| Topology | Cases in each mode | Verdicts, with either duration |
|---|---|---|
| `shared-trunk` | 900 | All pass |
| `unit-cells` | 804 | All pass |
| `custom` | 1,374 | All pass |
| `hsr-ring` | 810 | 804 pass. The 6 reboots of a unit's own switch are `outside` |

**Decision.** None of the 7,776 verdicts differed, so the default stays. A lasting failure took about 1.1 times the wall time over all, and up to 1.8 times for one study, on a busy machine.
The first page states the duration.

The consequence did differ beyond the premise: in four of the six ring cases, a unit whose switch stays down trips. So the manual recommends a long `--failure-ms` for ranking such cases.
The reference plant of 40 units was not run.
