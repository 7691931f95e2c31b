# A setpoint step beside silent bridges can exclude the three correct sensors

- **Found by** a model that tested the fix of `silent-bridge-disables-sensor-tie-break.md`, which caused it. With four paused bridges and three drifting
  sensors, the voltage is 10% from the twin's; it was 2.4%, also in release 0.2.0. The verdict is `outside` either way.
- **Cause.** Not traced. Probably the tie is broken during the step's transient.
- **Still open.** The earlier fix stays, because it improved 130 of 943 random runs. The finder saw 16 of 1,453 targeted runs and 1 of 804 others get worse.
- **Failed attempts,** with the flux observer and the generated runs of [another fix](sensor-tie-hides-overvoltage.md). Both fixed this case and
  [the short circuit](tie-break-excludes-correct-sensors.md). Neither was kept, because a change had to make no run worse.
  - *The observer decides every tie.* Of 6,400 runs, 1,227 were better and 19 worse by some measure. In 4 it newly excluded correct sensors, all with `parameter_spread = 0.5`.
    A bound for that error delayed correct exclusions instead (1.09% from the twin against 0.64%, `outside` against `pass`).
  - *The observer vetoes an exclusion* while the sensors disagree. Together with that fix, 101 of 10,999 runs no longer rejected a correct sensor, and none newly did.
    But one was 1.30% from the twin against 0.76%, both `pass`: there the wrong exclusion had led to the right one sooner. With a large `parameter_spread` it often does not veto.
- **Also seen** in those runs, and older than them: a drift of three sensors during a soft start excludes the other three, with healthy bridges. The veto did not prevent it.
- **Tests.** `test_setpoint_step_beside_paused_bridges_does_not_exclude_the_correct_sensors` and `test_soft_start_does_not_exclude_the_correct_sensors` are expected to fail.
