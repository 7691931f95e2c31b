# One controller in a crash loop makes its unit refuse every HTTP setpoint

**Priority:** 2. **Kind:** broken promise under a single fault, within the premise; `down` says `fail`.
**Promise:** SET-7: a valid request is acknowledged if its gateway is healthy and reaches three healthy controllers.
BRIEF-9 allows refusals only with two peers down.
**Trigger:** one controller reboots again and again, as with a failing power supply:
`peerex fault crash u01.c1 duration_ms=1 repeat_interval_ms=12 repeat_count=2000`, with `timing.disk_sync_us = 10000`.
**Expected:** every setpoint is acknowledged, as it is if that controller simply stays down (`--control`).
**Observed:** 20 of 20 sequential setpoints get 503 `no_quorum`, on both gateways, for as long as the loop lasts. The checker agrees:
"refused (no_quorum) although 3 controllers were healthy and reachable". With 10 ms syncs, intervals of 8 to 15 ms refuse all and
20 ms half. With the default disk, an interval of 8 ms refused 7 of 15 and 2 of 15.
**Cause (from reading):** each boot takes a new epoch (`BindingCatchUp::choose_epoch()`), and the three healthy peers adopt it from its
first query (`answer_query()`, src/nodes/controller/binding_catch_up.cpp). That voids the rounds in progress (`is_epoch_outdated()`), and they
cast no vote until the epoch is synced (`BindingAcceptor::get_vote()`). Nothing limits the rate of new epochs, so a binding, which needs
two syncs and two round trips, is never chosen. Every HTTP and command-line setpoint has an id, and therefore needs a binding.

**Found by** a model that tested the running system. **State:** open; no fix has been tried.
**Test:** `tests/known_bugs/p2/crash-loop-of-one-controller-refuses-setpoints/reproduce.py`, expected to fail.
