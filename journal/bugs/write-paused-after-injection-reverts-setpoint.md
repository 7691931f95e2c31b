# In a slow plant, a write in a paused gateway replaced a newer setpoint

**Found by** a model that tested the running system.

**Symptom.** At speed 0.05, a gateway was stopped just after it had received a Modbus write. The client gave up, and wrote another
value through the other gateway. The first write replaced that after the resume.

**Cause.** After its injection a request had only limits in cycles, which last seconds at that speed, and it took its version
after the pause.

**Fix.** A request that has waited in a pause of 10 cycles or more gets no new version if the other gateway has written a setpoint
since it arrived. The version's cycle shows that, so the rule needs no wall time and replays exactly.

**Below speed 0.01,** a pause of 1 s is shorter than 10 cycles. Below about 0.15, a short isolation or a queue had the same effect. [A notice](../order-of-requests.md#writes-that-are-already-in-a-gateway) now covers these:
`Setpoints.OvertakenRequestDoesNotReplaceTheLaterOneAfterAnyPauseOrDelay` and `test_write_that_waits_in_the_gateway_of_a_slow_plant_does_not_replace_a_later_one`.

**Cost.** Such a request is `refused` or `unknown` with the reason `timeout`, even if its client is still waiting.

**Test.** `Setpoints.RequestThatWaitedInAShortPauseDoesNotReplaceANewerSetpoint` in `tests/control_protocol/setpoint_test.cpp`.
