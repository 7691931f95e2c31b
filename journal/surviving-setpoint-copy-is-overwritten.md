# The only surviving copy of a setpoint is discarded (open)

**Found by** a model that tested the loss of disks.

**Symptom.** A setpoint is acknowledged while c3 is down. The unit loses power. c1 returns with an old disk, c2 with an empty one,
and c4, which has the setpoint, 50 ms later. The three start with the previous setpoint, and c4 drops its own when it joins.

**Cause.** Three controllers start with two stores, and a joiner takes its driving peers' setpoint even if its own is higher.

**Failed attempt.** A start of three controllers required three stores, unless two had driven or a bridge had the setpoint. The
reproducer then passed. But a unit with one empty disk and one controller down no longer started, which the promises require:
`PowerLoss.AcknowledgedSetpointSurvivesOneOldOrEmptyDisk` got the verdict `fail`, and the regression scenario
`store_is_lost_during_a_start` no longer reached its start. The three controllers cannot tell those cases from this one.

**Not tried.** The joiner could keep its higher version. Its store looks the same after an unacknowledged write that reached only
it, which must not surface. So this needs a durable mark that the version was acknowledged, at the cost of another sync for each
setpoint.
