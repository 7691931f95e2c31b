# Versions follow a free-running counter

## Problem

A version was at least 32 times the cycle of the controllers' clocks. After those were set back, a later setpoint could get a lower version, if
two of the unit's disks and both gateways' disks were lost in between. `leading-survivor-replaces-later-setpoint.md` has four fixes and the case that stayed open.

## Options

**Versions without any time,** as (generation, counter) in a register, were rejected on paper, because they lose setpoints that are kept today.
Let c1, c2 and c4 take A, and let c1, c2 and c3 take B. Between the two, restore every other disk, the gateways' too, to its first state. In the end restore c1 to c3 and the gateways to
their state after B, and let c4 return. No node that took one setpoint knew of the other, so without time every disk has the same bytes in the order A, B and in the order B, A.
Any rule picks the same setpoint in both, and is wrong in one. With time in the versions and correct clocks, both orders end right; `tests/system/test_leading_versions.py` runs them.
So time must stay as the tie-break, and the question is only where it comes from.

| Source | Fails when |
|---|---|
| The unit's clocks, as before | They step |
| The median of the unit's clocks, the gateway's clock and its counter | All synchronised clocks step, which is what a wrong grandmaster does |
| **The gateway's free-running counter, set once when two clocks agree, and passed on to a peer that boots** | Clocks are wrong while a gateway boots without a running peer |

Only the last was built. The gateways exchange the error of their own clock, not a time, and only while their clocks agree, so a delayed frame cannot set a wrong time.

## What failed

- **The time of the assignment.** A request that had read its quorum before a pause then got a version from after it, and replaced a newer setpoint; two tests in
  `tests/control_protocol/setpoint_test.cpp` showed it. The version now has the time of the read. If the controllers' cycle lies within that round trip it is used, so runs without a clock error keep their versions.
- **I assumed that controllers only compare versions with each other.** They also compare them with their clock, to tell a new setpoint from a retry. With that clock ahead, a new version
  now looked old, the controller did not raise its missed version, and an earlier setpoint superseded it in the test with backups. The doubt no longer depends on that comparison.

## What remains

If the clocks are wrong while both gateways boot, versions lead as before, and the open case of `leading-survivor-replaces-later-setpoint.md` returns. No node can tell that boot from one with
right clocks at another time. If the gateways also restart after the later setpoint, the argument above shows that no rule can decide. If they keep running, their memory could, but
the controllers would have to ask them before they adopt a survivor's setpoint. That was not built, and stays an expected failure.

The version store and the absent masks stay for that case, and for a `run` on the disks of a running plant.
