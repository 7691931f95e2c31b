# A confirmation after a return to a snapshot acknowledged other alarms

- **Found by** a model tester of the console.
- **Symptom.** *Acknowledge all* was opened, a snapshot was restored, and the confirmation acknowledged two alarms that the page had not shown.
- **Cause.** The request selects occurrences by time, and a return to a snapshot repeats times.
- **Fix.** The console also sends the `run_number` that it showed, and a gateway of a later run refuses the request.
- **Test.** `test_alarm_acknowledgement.py::test_console_acknowledges_nothing_after_a_return_to_a_snapshot_during_the_confirmation`.
- **Cost.** One optional key of the request. A client that omits it has no such protection.
