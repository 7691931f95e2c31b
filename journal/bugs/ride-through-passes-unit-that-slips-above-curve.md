# ride_through passed a unit that slips above the curve

- **Found by** a model tester (area: user): a unit passed with 141°, and slipped 20 poles in a run whose bus stayed above the same curve.
- **Cause.** Each level was a separate dip with a full recovery. After the deep dip, a partial recovery brakes the rotor less.
- **Fix.** The run `curve` has all levels in a row. With one reactance for a level, the bus would touch it only at the top of the swing, so
  the reactance is found again every 100 ms.
- **Cost.** The procedure takes about three times as long. Within a slice the bus is still above the level for part of the time.
- **Test.** `test_ride_through_fails_a_unit_that_slips_only_without_a_recovery_between_the_levels`.
