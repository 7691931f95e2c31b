# A skipped unit counted as an unknown setpoint

- **Found by** a model that tested joint control: a shift without a fault reported unanswered setpoints.
- **Cause.** Only the HTTP reply called the result `skipped`.
- **Fix.** The checker does not count it, and the export says `skipped`.
- **Cost.** The column `result` has a further value.
- **Test.** `test_skipped_unit_is_no_unknown_setpoint_and_units_show_the_mode_that_they_follow`.
