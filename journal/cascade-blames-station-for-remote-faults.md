# A healthy station fails because of other stations' faults (open)

- **Found by** a model that searched the manual for admitted wrong verdicts; confirmed on the program.
- **Symptom.** All controllers of three stations force their fields for 600 ms. The fourth station's voltage leaves its band, and the cascade gives `fail` instead of `outside`. The exit status is the same.
- **Cause.** A station's history does not show that another was beyond its premise.
- **Rejected, without a trial.** Setting `remote_failed` when another station's machines leave their twins. That bit excuses a breach instead of classifying it, so it could give a false `pass`.
- **What a fix needs.** A further flag in the `machines` row, and so a change of the history's format.
- **Test.** `test_station_is_not_blamed_for_wrong_outputs_in_others`, expected to fail.
