# `export alarms --unit` omits the `link_down` alarm of that unit's own uplink

**Priority:** 3. **Kind:** wrong answer.
**Promise:** FMT-5; `--unit`: "Only rows of this unit". docs/alarms.md: `link_down` names the cause of a unit's `path_down` alarms.
**Trigger:** a `link_down` of `a.u01/up`, and `peerex export RUN alarms --unit u01`.
**Expected:** the alarm's rows, as for the link `u01.c1/a` (`--control`). `export RUN events --unit u01` lists both faults.
**Observed:** the unfiltered table has the alarm, and the unit's table has no `link_down` row. The run is deterministic.
**Cause:** `export_alarms` (src/report/export.cpp) matches a subject only if it is below the node count. It lacks the rule for a
unit's switch that `matches_event` has.

**Found by** a model that tested the running system. **State:** open; no fix has been tried.
**Test:** `tests/known_bugs/p3/export-alarms-omits-units-uplink/reproduce.py`, expected to fail.
