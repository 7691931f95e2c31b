# A gateway that restarts with its clock 200 ms ahead shows no working node, and raises no alarm

**Priority:** 3. **Kind:** regression (a56d0a0). The previous release, e01da04, does not have it.
journal/slow-controller-old-values-shown-current.md admits the staleness as a cost; docs/operating.md does not mention it.
**Promise:** ALM-7 (values 175 cycles old are `stale`; these are under 50 cycles old).
**Trigger:** `fault clock_error gateway1 offset_us=200000`, then `fault crash gateway1 duration_ms=50`.
**Expected:** the same view as before the restart, or as gateway 2's: 4 controllers, 6 sensors, 8 bridges.
**Observed:** 3 s later gateway 1 still shows the unit `stale`, with 0 driving controllers, 0 valid sensors and 0 firing
bridges. It has no active alarm, so nothing names the cause. 2 of 2, and once with 1 s; `--control` and e01da04 pass.
**Cause (from reading):** `PlantMonitor::step` (src/nodes/gateway/plant_monitor.cpp) initialises `clock_offset_` from the
gateway's own clock, and `find_publication_time` changes it only if a sender agrees with that clock within 16 cycles.

**Found by** a model that tested the running system. **State:** open; no fix has been tried.
**Test:** `tests/known_bugs/p3/gateway-booted-with-fast-clock-stays-stale/reproduce.py`, expected to fail.
