# A restart of a unit that a limiter holds gives `fail` in the first millisecond instead of `outside`

**Priority:** 3. **Kind:** false `fail`.
**Promise:** VER-3 and VER-6: at a physical limit the verdict is `outside`; `fail` is a breach within the premise.
**Trigger:** plain use without a fault: two units, `setpoint u02 1.03`, `setpoint u01 0.9`, `down`, `up`, `down`.
**Expected:** `outside`, "the under_excitation limiter holds the voltage", as without the restart (`--control`).
**Observed:** `Verdict: fail`. The only `fail` row is "u01 from 0 to 1 ms: voltage 0.9148 pu is further from the setpoint 0.9000 pu than
the recent setpoint changes and grid events explain". From 1 ms on, the same voltage is `outside`. 3 of 3.
**Cause:** the load flow starts the unit on its limiter. `find_limit_times` (src/checker/voltage.cpp) begins each limiter's
interval at the controllers' first row in the window, which is later than the machine's first row, and widens it only
towards the end. So the first machine row has no limiter to explain it.

**Found by** a model that tested the running system. **State:** open; no fix has been tried.
**Test:** `tests/known_bugs/p3/restart-on-limiter-gives-false-fail/reproduce.py`, expected to fail.
