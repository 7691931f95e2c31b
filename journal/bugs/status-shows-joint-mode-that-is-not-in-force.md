# Units showed a joint mode that they did not follow

- **Found by** a model that tested joint control: units that regulated the station's reactive power showed `bus_voltage`.
- **Cause.** `regulation` came from the unit's own setpoint.
- **Fix.** It comes from the station's target, and is `hold` with a note while the order is missing.
- **Cost.** None.
- **Test.** `test_skipped_unit_is_no_unknown_setpoint_and_units_show_the_mode_that_they_follow`.
