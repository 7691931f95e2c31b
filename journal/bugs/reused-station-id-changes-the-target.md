# A reused station id changed the target

- **Found by** a model that tested joint control: an `off` had skipped u01, and the same id with `bus_voltage` was accepted there.
- **Cause.** A skipped unit bound no id, and the units judged their parts independently.
- **Fix.** A skipped unit binds the id. The parts in one gateway wait for each unit that the log of ids shows to have had it, and one conflict cancels them all. [The design](../station-target.md) has the options and the costs.
- **Cost.** A skip takes a binding and its sync. A binding that only an unreachable unit has is not seen.
- **Test.** `StationTarget.ReusedIdChangesNoUnit`, `RetryIsNotAcknowledgedByAUnitThatWasSkipped`.
