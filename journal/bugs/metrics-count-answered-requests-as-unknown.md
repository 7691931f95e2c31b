# `/metrics` counted answered requests as unknown

- **Found by** a model that tested the metrics.
- **Cause.** Each unit's internal reply was counted, before it became `skipped` or `refused`.
- **Fix.** A station request counts once with its result, and the gateway's step itself refuses a conditional attempt.
- **Cost.** None.
- **Test.** `test_skipped_unit_is_no_unknown_setpoint_and_units_show_the_mode_that_they_follow`, `tests/known_bugs/fixed/test_metrics_count_answered_requests_as_unknown.py`.
