# In the mode hold, the checker took a transient for the held voltage

- **Found by** a model tester, in 1 of about 130 random scenarios with joint control: a healthy unit failed with "the voltage is 1.0029 pu,
  but was 0.9928 pu when the orders ended". It held 1.0 pu, and had just reclosed after a grid fault.
- **Cause.** `judge_held_voltage` stores the voltage once the allowance is below 0.005 pu. The true error was then 0.007 pu, which the 1% band permits.
- **Fix.** The unit holds a reference, and the twin's is known. If the stored voltage is within the band of that reference, a voltage within 1% of the reference passes too, as in the mode `voltage`.
- **Options.** The reference alone would fail an exciter whose finite gain leaves a steady offset, which joint control had compensated. A wider band would apply on both sides, and to every unit.
- **Cost.** None.
- **Test:** `test_hold_takes_transient_as_held_voltage.py` in `tests/known_bugs/fixed`.
