# A new alarm was shown as acknowledged

- **Found by** a model tester of clients.
- **Symptom.** A restart of its only observer ended an acknowledged `deadline_missed`. When another controller raised it later, it was never marked.
- **Cause.** A restart ends a node's alarms without a row, and the rule assumed that an observer keeps a condition until a row clears it.
- **Fix.** A row continues an occurrence only on evidence that another observer still had it. See [the design](../alarm-acknowledgement.md).
- **Test.** `test_alarm_acknowledgement.py::test_new_alarm_is_marked_although_a_short_restart_has_ended_the_acknowledged_one`, and the `AlarmRowsTest` cases on deaths, restarts and the end of a run.
- **Cost.** In doubt, a standing alarm is marked again. If all observers restart too briefly for `node_dead`, and the condition then recurs at them more than 300 cycles apart, the log still looks like one occurrence.
