# A setpoint step beside silent bridges can exclude the three correct sensors

- **Found by** a model that tested the fix of `silent-bridge-disables-sensor-tie-break.md`, which caused it. With four paused bridges and three drifting
  sensors, the voltage is 10% from the twin's; it was 2.4%, also in release 0.2.0. The verdict is `outside` either way.
- **Cause.** Not traced. Probably the tie is broken during the step's transient.
- **Still open.** No fix was tried. The earlier fix stays, because it improved 130 of 943 random runs. The finder saw 16 of 1,453 targeted runs and 1 of 804 others get worse.
- **Test.** `test_setpoint_step_beside_paused_bridges_does_not_exclude_the_correct_sensors` is expected to fail.
