# While a gateway is down, one crashed controller makes its unit flap between `stale` and current

**Priority: 3.** Regression of 51091f8; the previous release (e01da04) does not have it.
**Promise:** BRIEF-1 (one lost controller disturbs nothing), and the stated cost in `journal/gateway-polls-saturate-link-for-ever.md`,
which needs *two* silent controllers. `confirmation_period.h`: "A confirmation lasts long enough for one poll to be lost".
**Trigger:** the gateways' links have `delay_us = 1200` (700 suffices for half of the units), which `analyze` accepts. `gateway2` is
down, and `u01.c1` crashes.
**Expected:** `u01` stays current on `gateway1`, since three controllers drive and answer. The previous release: 0 of 300 views stale.
**Observed:** `u01` is `stale` in 10% to 25% of the views, for as long as both faults last. With `--control` (no controller crash): 0.
With the default delays, or 300 us, it does not show.
**Cause:** `VersionTracker::find_poll_destination` keeps polling the dead controller in its turn, so every fourth poll is lost.
`add_reply` lets a confirmation last `round_trip_cycles_ + 5` cycles from the poll, which leaves 1 cycle for the network after a lost
poll; before, 3 cycles were left. Skipping controllers without a recent driving status would restore that, and would also remove the
admitted cost with two silent controllers.

**Found by** a model that tested the running system. **State:** open; no fix has been tried.
**Test:** `tests/known_bugs/p3/one-silent-controller-makes-unit-stale/reproduce.py`, expected to fail.
