# A retry of a station request replaced a newer target, even `off`

- **Found by** a model that tested joint control: after an `unknown` request and a newer acknowledged one, the retry moved the bus to the old target.
- **Cause.** A retry was compared only with its unit's version. A newer `off` that skipped the unit, or a target set through another unit, left that unchanged.
- **Fix.** A skipped unit binds the id. A retry is compared with the unit's bindings and with the station's target, after a new status of every unit. [The design](../station-target.md) has the options and the costs.
- **Cost.** A retry without a binding waits up to 60 cycles, and expires while any unit is unheard. A new id still works then.
- **Test.** `StationTarget.RetryDoesNotReplaceANewerRequestThatLeftItsUnitUnchanged`, `RetryExpiresWhileAUnitThatCanHaveSetTheTargetIsUnheard`; `tests/audit/test_station_record.py`.
