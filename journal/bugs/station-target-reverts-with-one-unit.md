# The station returned to an older target when one unit left or was cut off

- **Found by** a model that tested joint control: after 1.01 was acknowledged through u01 and u01 left, the other units moved the bus back to 0.99.
- **Cause.** The target was the newest setpoint of the units that were in joint control and heard at that moment. Only u01 stored it.
- **Fix.** The target is the newest joint setpoint that any unit has had. Controllers store it, report it, and learn it from orders. The twin and both checkers keep it too. [The design](../station-target.md) has the options and the costs.
- **Cost.** 32 more bytes in the header of a store, and 24 in the status of a controller that knows a target. A target that release 0.4.0 has already lost is on no disk: set it again.
- **Test.** `StationTarget.OutlastsTheUnitThatHasSetIt`; `test_target_in_the_stores_of_release_0_4_0_outlasts_its_unit_and_a_restart`.
