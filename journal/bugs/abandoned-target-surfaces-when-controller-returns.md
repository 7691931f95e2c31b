# A discarded setpoint became the target when its controller returned

- **Found by** a model that tested the station's versioned target: a write reached only u01.c1, which was then cut off for 4 s. At its return the whole station moved.
- **Cause.** A controller raised its target with each setpoint that it stored. Gateways also took it from one controller's reply or setpoint.
- **Fix.** Only a setpoint that [the unit has adopted](../station-target.md#when-a-setpoint-becomes-the-target) raises the target, in controllers, gateways and the stores that `up` reads.
- **Cost.** A new target's acknowledgement can wait for a run of witnesses, and it takes one more write of the header. An overtaken one is answered after the write's timeout.
- **Test.** `StationTarget.IsNotSetByASetpointThatOneControllerDiscards`.
