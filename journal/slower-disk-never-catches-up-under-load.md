# Under steady setpoints, a controller with a slower disk never catches up, and `store_damaged` stays active

**Priority:** 3. **Kind:** lasting wrong alarm and reduced redundancy, with one faulty controller.
**Promise:** docs/control-protocol.md: "A lost disk needs no action"; a controller "has *caught up* once it has copied two peers that have
themselves caught up", and `store_damaged` "lasts until it has caught up and has a setpoint" (ALM-1). SET-9 depends on that catch-up.
**Trigger:** u01.c1 gets an empty replacement disk whose sync takes 41.5 ms, below the limit of `disk_error`. Six HTTP clients keep sending setpoints.
**Expected:** it catches up and the alarm clears, as it does on the same disk without the clients (`--control`).
**Observed:** `store_damaged` is still active 3 s later, and clears only when the load stops. Until then the controller's promises do not count
as those of a controller that has caught up. With equal disks in all four controllers, the bug did not show.
**Cause (from reading):** `BindingCatchUp::advance_cycle()` (src/nodes/controller/binding_catch_up.cpp) requires `are_bindings_synced()`, that is, no
unsynced binding at all, and not only that the copied ones are synced. The faster peers choose a new binding before the last one is on this disk.

**Found by** a model that tested the running system. **State:** open; no fix has been tried.
**Test:** `tests/known_bugs/p3/slower-disk-never-catches-up-under-load/reproduce.py`, expected to fail.
