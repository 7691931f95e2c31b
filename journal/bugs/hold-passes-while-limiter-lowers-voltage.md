# In the mode hold, a run passed while a limiter kept the voltage 5% low

- **Found by** a model tester (area: core): after `off`, a falling grid brought in the over-excitation limiter, and the verdict was `pass`.
- **Cause.** A limited interval erased the held value and was not judged. So did a voltage within 0.01 pu of an end of the setpoint range.
- **Fix.** The held value outlasts a limit. An excess is `limited` while a limit acts and while its error decays, and `voltage_not_held`
  after that. Without a held value, and in `off` with the breaker closed, the twin's reference takes its place. An error in the last second
  is undecided.
- **Cost.** None.
- **Test.** `JointControl.NamesALimiterThatKeepsAUnitFromItsHeldVoltage`, `KeepsTheHeldVoltageThroughALimitedInterval` and
  `JudgesAHeldVoltageNearTheEndOfTheSetpointRange`.
