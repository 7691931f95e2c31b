# A returning setpoint whose version led plant time replaced a later one

**Found by** a model that reviewed the fix of `surviving-setpoint-copy-is-overwritten.md`, which caused it.

**Symptom.** A setpoint was acknowledged while the unit's clocks were 5 s ahead and c3 was down. The unit lost power, and c1 and c2
returned with old disks. Another setpoint was acknowledged, with a lower version. When c4 returned, all adopted its older one.

**Cause.** Only plant time orders a new version and one that no present controller has.

**Fix.** A controller that has taken a new version since it began to drive knows that any committed setpoint which it lacks is
older. It tells its peers, none of them adopts such a setpoint, and the joiner drops it.

**Rejected.** Ignoring a committed version that leads the clock. That loses the acknowledged setpoint when no later one exists, and
stops working once the clock has reached the version.

**Second fix.** That knowledge is not stored, so the higher version still won if the unit restarted before the survivor had rejoined,
and the later setpoint's lower version breached `version_not_newer`. A gateway now assigns a version above every one that the unit's
statuses have shown it.

**Still open.** Both remain if the gateway has also restarted, or never heard the version. No reachable node then knows the version, so
the breach of `version_not_newer` cannot be avoided. The store headers cannot order the two setpoints either: they are the same if the lower
version came first and restored backups brought it back, and the survivor must then win. Storing the knowledge would fail for that
reason, because the backups would have it too. A fix needs each setpoint's ancestry in the store and the peer state, which was not tried.

**Cost.** A spare bit of the peer state.

**Test.** `tests/system/test_leading_versions.py`, with an expected failure for the open case.
