# Restarted controllers follow readings that are up to 10% high

**Open.**

- **Found by** a model with `benchmarks/sensor_fault_sweep.py`: after a restart of all controllers, a round rotor lost flux, and tripped or slipped.
- **Cause.** Until the observer has settled, nothing limits the effect of an error below 0.1 pu. The same fixed limit excludes right sensors after a short circuit.
- **Failed attempt.** A bound of 0.02 pu on the flux that such readings remove took their trips and slips from 7 to 5 in 500 runs, but displaced a unit by 11.7% in a regression test. [The numbers](../unconfirmed-readings.md#a-bound-on-the-removed-flux-reverted).
- **Tests,** expected to fail: `before_a_short_circuit` and `under_excited_round_rotor` in `tests/system/test_sensor_exclusion.py`.
