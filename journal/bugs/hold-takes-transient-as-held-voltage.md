# In the mode hold, the checker took a transient for the held voltage (open)

- **Found by** a model tester, in 1 of about 130 random scenarios with joint control: a healthy unit failed with "the voltage is 1.0029 pu,
  but was 0.9928 pu when the orders ended". It held 1.0 pu, and had just reclosed after a grid fault.
- **Cause.** `judge_held_voltage` stores the voltage once the allowance is below 0.005 pu. The true error was then 0.007 pu, which the 1% band permits.
- **Not fixed.** Adding that uncertainty to the band would widen the allowance. Waiting until the voltage is near the twin's reference, or
  steady, would leave a unit unjudged that holds a wrong value or drifts. Neither was built.
- **Test.** `tests/known_bugs/deterministic/test_hold_takes_transient_as_held_voltage.py`, which is expected to fail.
