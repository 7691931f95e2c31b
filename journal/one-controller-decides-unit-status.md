# One controller that hears only a faulty sensor makes the unit's status show 1.2 pu, or "the voltage measurement is lost"

**Priority:** 2. **Kind:** wrong values shown for as long as the faults last.
**Promise:** ALM-8, docs/operating.md: `regulation` is "what the regulator does", and `field_current` means "all voltage measurement
is lost". `/metrics` calls the measurement the "median of the unit's sensors".
**Trigger:** faults of one controller and one sensor: `fault isolate u01.c1 'from=u01.s[2-6]'` and
`fault sensor_fault u01.s1 mode=gain gain=1.2`, or `mode=nan`. The three other controllers outvote c1, and the voltage stays at 1.00 pu.
**Expected:** mode `voltage` and 1.00 pu.
**Observed:** with the gain, 9% to 62% of the statuses have 1.20 pu and `stale: false`, and `voltage_out_of_band` is active (seen once).
With NaN, 8% to 28% have mode `field_current`, no target and no voltage; Modbus registers 0, 20 and 26 do the same. The share
depends on the phases of the status messages. 3 of 3; without the isolation none is wrong (2 of 2).
**Cause:** `build_plant_view` (src/nodes/gateway/plant_view.cpp:33-45) takes the unit's measurement, mode and limiters from the driving
controller with the youngest status. It ignores that controller's `sensor_mask` and its active `peer_outvoted` alarm, so
the display is decided by one controller where the bridges vote.
**Same mistake elsewhere:** by reading, `/metrics`, `peerex status` and the console use the same summary.

**Found by** a model that tested the running system. **State:** open; no fix has been tried.
**Test:** `tests/known_bugs/p2/one-controller-decides-unit-status/reproduce.py`, expected to fail.
