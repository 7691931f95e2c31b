# A run passed 20 ms into an open pole, after which the unit slipped

- **Found by** a model tester.
- **Cause.** The stability test took the line for whole. With the line's true impedance the run still passed: that operating point exists, and the unit slips in its first swing, which no clause sees before the speed has risen.
- **Fix.** The test uses the positive-sequence impedance. A switching of 0.01 pu or more in the last 500 ms leaves `voltage` undecided.
- **Cost.** Such a run must last up to 500 ms longer to pass.
- **Test:** `test_short_run_passes_an_open_pole_only_if_the_unit_stays_in_step`.
