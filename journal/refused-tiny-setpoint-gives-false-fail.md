# The checker gives `fail` because a gateway correctly refuses a setpoint below 1e-6

**Priority:** 3. **Kind:** false `fail`.
**Promise:** SET-6: magnitudes between 0 and 1e-6 are refused on every interface. docs/scenarios.md: a `setpoint` event sends any value.
**Trigger:** a scenario, or a sweep's point, with a `reactive_power` setpoint of 1e-7 (by reading, `field_current` too).
**Expected:** refused, and `pass`, as for the invalid value 5 (`--control`).
**Observed:** exit status 1: "the result of the valid request_id auto-100-1 was refused (invalid_value) although 4 controllers were
healthy and reachable". 3 of 3.
**Cause:** `is_valid_request` (src/checker/setpoint_replies.cpp:24) lacks the 1e-6 rule of `is_valid_setpoint`. By reading, it would
also pass a gateway that acknowledged such a value.

**Found by** a model that tested the running system. **State:** open; no fix has been tried.
**Test:** `tests/known_bugs/p3/refused-tiny-setpoint-gives-false-fail/reproduce.py`, expected to fail.
