# A restart erased the alarm of a setpoint that may be the older one

- **Found by** the model that built the alarm; see `../version-time-base.md`.
- **Cause.** Only the memory of the controllers that had seen the replacement held the condition.
- **Fix.** It is a flag in the store's header, which the next setpoint clears.
- **Cost.** One more write of the header in that case. The flag takes a byte of padding, which release 0.4.0 ignores.
- **Test:** `test_alarm_of_a_replaced_setpoint_outlasts_a_restart_of_the_controllers` in `tests/system/test_leading_versions.py`.
