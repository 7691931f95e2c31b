# A target beyond another unit's limits blocked `up`

- **Found by** a model that tested the station's versioned target: 1.025 pu was acknowledged through u01, and `up` refused it for u02, whose limit was 1.02.
- **Cause.** `up` validated the target against each unit that follows it, although a request is validated only against the addressed unit.
- **Fix.** A unit's limits apply only to its own setpoints. The `[operators]` clients made the same test, and would have taken the unit out of joint control.
- **Cost.** None.
- **Test.** `test_plant_restarts_with_a_target_beyond_the_limits_of_a_unit_that_follows_it`.
