# The console kept the results of a run that a return to a snapshot had undone

- **Found by** a model that used the console: "Acknowledged: 1.04" beside a setpoint of 1.01, and "Injected at" with no fault.
- **Cause.** A page kept its results until the operator left it.
- **Fix.** When the status has another run number, the setpoint form and the Faults page drop their results. The Faults page also drops its result after `down` and `up`.
  Alarms of the new run can still have an earlier time of day than those that were undone, because the plant's clock returns with it.
- **Cost.** None.
- **Test.** `test_return_to_a_snapshot_removes_the_result_of_the_ended_run`.
