# The report named limits that did not act

- **Found by** two models, one that read the checker and one that used the console.
- **Symptoms.** Units at 1.045 pu that moved down from a range's end of 1.05 pu were `limited`. So was a unit whose bridges held an old command: "the field ceiling holds the voltage".
- **Cause.** A voltage within 0.01 pu of either end counted as limited, whichever way the target lay. A controller's saturated command counted although no bridge applied it.
- **Fix.** The twin's reference decides, within 0.002 pu, and an end holds no station that the target takes away from it. No limit acts while most bridges hold, and the breach names the bridges.
- **Cost.** None.
- **Tests:** `test_joint_control_reports_a_limit_that_does_not_act.py` and `test_late_commands_are_reported_as_limiter.py` in `tests/known_bugs/fixed`.
