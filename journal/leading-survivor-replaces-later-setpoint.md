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

**Third fix.** A gateway forgot those versions when it restarted, even if its peer knew them; a model that tested the promises showed
the latter. Clocks that are behind at the later request had the same effect. Each gateway now writes the highest version that it has
assigned or heard of each unit to `versions.store`, and repeats these to its peer, one unit in each frame of notices.

**Failed attempt.** Applying that version when the read ends, not when the request arrives. A request that had waited in a pause then
replaced a newer setpoint; see `later-request-raises-version-of-paused-one.md`.

**Still open.** Both symptoms remain if the later request's gateway has the version neither on its disk nor from its peer. No node
that took part then knows the version, so the breach of `version_not_newer` cannot be avoided. These were rejected on paper:

- Awaiting the gateway's sync. The write can queue for 100 ms behind the alarm log's, which is all the time that a request has, and it
  does not help against lost disks.
- Limiting a version by the gateway's clock. One slow gateway would then lose the order by time, and clocks that are behind remain.
- Storing a controller's knowledge that its setpoint is the latest. The headers are the same if the lower version came first and
  restored backups brought it back, and the survivor must then win.
- Ancestry. Only the survivor can tell those two cases apart, by whether the lower version preceded its own. Any number of setpoints can
  lie between the two, so a bounded store decides only some cases.

**Cost.** A spare bit of the peer state. One or two syncs on each gateway for a setpoint, and 24 bytes in each frame of notices.
No request awaits those syncs in plant time. But plant time waits for every real sync, so a gateway's stalled disk now holds the plant at the
next setpoint, not only at the next alarm; a model that tested this fix showed that.

**Test.** `tests/system/test_leading_versions.py`, with expected failures for the open cases.
