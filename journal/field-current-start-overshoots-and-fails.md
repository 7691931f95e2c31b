# A start in mode `field_current` overshoots by 16%, and the plant without any fault gets `fail`

**Priority:** 2. **Kind:** broken promise, or a false `fail`, in plain use with the reference machine and tuning.
**Promise:** VER-6 (field current within 0.05 pu of its envelope), CTL-11 (a change of mode has a setpoint's guarantees).
**Trigger:** no fault. A unit with an open breaker is de-excited (`--mode off`, or `start = "cold"`), and is then started by hand to
half voltage, as for an open-circuit test: `peerex setpoint u01 0.5 --mode field_current`.
**Expected:** the field current ramps to 0.5 pu, and `down` says `pass`, as it does from an excited machine (`--control`).
**Observed:** it rises to 0.58 pu, and is beyond the band for 1.7 s. `down` exits with 1 and says `fail`: "field current 0.5500 pu is
further from the setpoint 0.5000 pu than the recent setpoint changes and grid events explain" (every trial; `run` also fails 0.4 and 0.6 pu, and passes 0.3 and 0.7 pu).
**Cause (from reading):** the bridges are fed from the terminals, so at 20% voltage the loop has a fifth of its gain and lags the
reference's ramp, and the integrator winds up. `regulate_voltage()` (src/control/regulator.cpp) leaks the integrator during a soft start
to prevent exactly this overshoot; `regulate_field_current()` has no such leak. The twin overshoots equally.

**Found by** a model that tested the running system. **State:** open; no fix has been tried.
**Test:** `tests/known_bugs/p2/field-current-start-overshoots-and-fails/reproduce.py`, expected to fail.
