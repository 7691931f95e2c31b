# A shutdown that is aborted with a field-current setpoint gives a false `fail`

**Priority:** 2. **Kind:** false `fail`, without any fault, on the reference machine.
**Promise:** VER-3, VER-6; CTL-11: a change of mode "starts from the present operating point".
**Trigger:** a unit with an open breaker: `peerex setpoint u01 0 --mode off`, and 0.3 to 2 s later `peerex setpoint u01 1.1 --mode field_current`.
**Expected:** `pass`, as without the `off` (`--control`). The regulator does what docs/regulators.md says: it takes over at the present field
current, ramps at `field_ramp_pu_s`, and settles at 1.1 pu.
**Observed:** `down` exits with 1: "field current 0.4570 pu is further from the setpoint 1.1000 pu than the recent setpoint changes and grid
events explain; the voltage is 0.010% from the twin's". The breach lasts for up to 8 s (every trial; the same with `run`).
**Cause:** the regulator and the checker start their ramps from different values. During de-excitation `Regulator::run_sequence()`
(src/control/regulator.cpp) sets the field reference to the present field current. `SetpointEnvelope::change_mode()`
(src/checker/setpoint_envelope.cpp:144) restarts from the field current lagged by 1 s, which is far higher while the current falls.
This is another cause than that of `field-current-start-overshoots-and-fails`, in which the machine really overshoots.

**Found by** a model that tested the running system. **State:** open; no fix has been tried.
**Test:** `tests/known_bugs/p2/field-current-during-de-excitation-false-fail/reproduce.py`, expected to fail.
