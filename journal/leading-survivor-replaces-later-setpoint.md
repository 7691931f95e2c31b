# A returning setpoint whose version led plant time replaced a later one

**Found by** a model that reviewed the fix of `surviving-setpoint-copy-is-overwritten.md`, which caused it.

**Symptom.** A setpoint was acknowledged while the unit's clocks were 5 s ahead and c3 was down. The unit lost power, and c1 and c2
returned with old disks. Another setpoint was acknowledged, with a lower version. When c4 returned, all adopted its older one.

**Cause.** Only plant time orders a new version and one that no present controller has.

**Fix.** A controller that has taken a new version since it began to drive knows that any committed setpoint which it lacks is
older. It tells its peers, none of them adopts such a setpoint, and the joiner drops it.

**Rejected.** Ignoring a committed version that leads the clock. That loses the acknowledged setpoint when no later one exists, and
stops working once the clock has reached the version.

**Remaining limit.** That knowledge is not stored, so the higher version wins if the unit restarts before the survivor has
rejoined. The later setpoint's lower version is also still a breach of `version_not_newer`.

**Cost.** A spare bit of the peer state.

**Test.** `tests/system/test_leading_versions.py`.
