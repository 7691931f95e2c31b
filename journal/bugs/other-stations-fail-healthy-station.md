# A load rejection or a setpoint in another station failed a healthy one

- **Found by** a model that ran random cascades.
- **Symptoms.** `undamped_oscillation` or `station_off_target` after a load rejection elsewhere, at 9 of 10 instants. `station_off_target` when a larger station raised its setpoints.
- **Cause.** A remote breaker acts at the second exchange after it, and the checker's window had ended by then. Nothing measured what other stations' regulators do to the grid.
- **Fix.** The breaker counts at that exchange. One that closes after a soft start is found as a step at an exchange. The station's voltage and current give the common bus's voltage; the change of it that neither they nor the source explain enters joint control like that of the station's own units that are not free.
- **Options.** Sending the setpoints' widths with the exchange needs a field in each row, and leaves stored runs as they were. Adding the measured change to *N* would let two oscillating stations excuse each other, so the clause on oscillation uses it only for 5 s after a switching in another station.
- **Cost.** None.
- **Tests:** `tests/system/test_excuse_sizes.py`, `test_load_rejection_in_another_station_gives_fail.py` and `test_setpoint_in_another_station_fails_joint_control.py` in `tests/known_bugs/fixed`.
