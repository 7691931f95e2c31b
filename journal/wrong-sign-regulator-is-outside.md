# A regulator that destroys its machine was `outside` after a negligible switching

- **Found by** a model that tested plug-ins.
- **Symptom:** gains of the wrong sign tripped the unit. With a voltage dip of 0.1% before that, the trip was `outside` instead of `fail`.
- **Cause:** the twin runs the same law and fails too, and a switching of any size counted as the cause of that.
- **Fix:** a line trip or a grid fault is a cause only if its start changes a unit's voltage and power by 0.01 pu, like a change of the source or of a setpoint.
- **Still open:** after a large fault, the trip of such a regulator is still `outside`. Only a second run without the fault tells the two apart. The exit status is 1 in both cases.
- **Cost:** none.
- **Test:** `MachineHealth.SwitchingBelowOnePercentIsNoCauseOfATrip`. The line trip in `TripIsOutsideOnlyIfTheTwinFailsTooWithinFiveSecondsOfACause` changed no row, and now has a size.
