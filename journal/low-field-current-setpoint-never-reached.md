# With the breaker open, a field-current setpoint below 0.2 pu is acknowledged and never reached

**Priority:** 3. **Kind:** wrong value applied and wrong cause shown, in plain use at an unusual value.
**Promise:** BRIEF-9, CTL-11; docs/regulators.md, Modes: `field_current` takes "0 to `field_setpoint_max_pu`", and the reference moves to it.
ALM-8: `regulation` and `limiters` show what is in force.
**Trigger:** no fault. A unit with an open breaker; `peerex setpoint u01 0.05 --mode field_current` (or 0, to take the field off by hand).
**Expected:** the field current follows, or the value is refused, or the status says that field flashing holds the unit.
**Observed:** the field current stays at 0.205 pu and the machine at 20% voltage for good. The flashing source switches on and off
against the inverting bridges (the field voltage jumps between 1 and -0.5 pu). The status shows the target as in force and
`limiters: []`, without `field_flashing`. `down` says `outside`, "the field ceiling holds the field current at 0.2049 pu", which is the wrong
cause; if the unit was `off` before, it says `fail`. A setpoint of 0.3 pu (`--control`) is reached.
**Cause:** src/physics/station.cpp:285 enables the flashing source in every mode but `off`, and src/physics/generator.cpp:115 applies it
whenever the voltage is below `flashing_end_pu` + 0.005, whether or not the regulator is in its flashing sequence.

**Found by** a model that tested the running system. **State:** open; no fix has been tried.
**Test:** `tests/known_bugs/p3/low-field-current-setpoint-never-reached/reproduce.py`, expected to fail.
