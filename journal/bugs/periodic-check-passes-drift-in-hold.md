# A drift in the mode hold passed if the run was checked in windows

- **Found by** a model tester (area: core): one run failed `voltage_not_held` with its whole history, and passed with `--history-mib 1`.
- **Cause.** Each window took a new held value, and restarted the excuses of joint control.
- **Fix.** The findings carry that state, and all windows share the intervals of their means ([the
  design](../continuing-the-voltage-check.md)).
- **Cost.** `findings.cbor` has more lists. Those of 0.4.0 still open.
- **Test.** `CarriedEvidence.FindsASlowDriftOfAHeldVoltage`, and `WindowedCheck`.
