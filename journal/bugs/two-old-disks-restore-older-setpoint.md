# Three controllers, two with old disks, start with an older setpoint

**Partly fixed.**

- **Found by** a model that listed the manual's limits. All four have A. c4 is down while B is acknowledged. The unit loses power, c1 and c2 return with a new plant's disks, and c3 stays down. The unit drove A.
- **Cause.** The start counted an old disk as a copy even where the third store showed that it was old.
- **Fix.** A committed setpoint names the controllers that were absent when it was taken. If two others lack it, and no bridge has a setpoint, three controllers raise `setpoint_required`
  and wait for the fourth or an operator, as they do with two empty disks. The checker no longer requires a start of three of which two have old disks; it did not with two empty ones.
- **Failed attempt.** Waiting whenever two lack a committed setpoint. That also stopped a unit with one lost disk and one controller that had missed the write, which must start:
  `PowerLoss.AcknowledgedSetpointSurvivesOneOldOrEmptyDisk` failed.
- **Cost.** Availability: the unit also waits if one disk is lost, a second controller took the setpoint but lost power before its sync, the third is down, and all bridges have restarted.
- **Tests:** `test_three_controllers_whose_stores_show_two_old_disks_*` in `tests/system/test_leading_versions.py`.

## What no start can decide

| | Before the power loss | After it |
|---|---|---|
| X | c4 crashes. B is acknowledged by c1, c2 and c3 | c1 and c2 have their disks from just before B. c3 stays down |
| Y | c4 crashes. Nobody sends B | c1 and c2 have their disks. c3 stays down |

c1, c2 and c4 read the same bytes in both, and the restarted sensors and bridges send the same frames. Y loses no disk, so it must start, and X then starts with the older setpoint.
The gateways' version stores differ, but a unit starts before it has heard a gateway and must start without one. A stored version is also only assigned, not acknowledged.
Not tried: a gateway that stores what it has acknowledged could raise an alarm once it hears a lower version.

Waiting for all four in every start would close X, and leave Y's synchronised machine without a regulator. `test_two_old_disks_restore_older_setpoint.py` in `tests/known_bugs` runs X,
and is expected to fail. It had the decidable case before.
