# An alarm that one host had shown was absent on another

- **Found by** a model tester (the record of clients' requests).
- **How it showed.** A later read on a second host lacked the alarm, and was not stale.
- **Cause.** A gateway gave its front end a new view every 50 ms of its own host's wall time, unless a setpoint had changed.
- **Fix.** It also does at each step that changes an active alarm or the alarm log, which is the same step on every host.
- **Cost.** One view for each step with such a change.
- **Test.** `test_alarm_that_one_host_has_shown_is_on_every_host`.
