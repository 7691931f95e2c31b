# Restarted controllers followed readings that were up to 10% high

**Partly fixed.**

- **Found by** a model with `benchmarks/sensor_fault_sweep.py`: after a restart of all controllers, a round rotor lost flux, and tripped or slipped.
- **Cause.** Until the observer had settled, nothing limited the effect of an error below 0.1 pu. The same fixed limit excluded right sensors after a short circuit.
- **Fix.** Unconfirmed readings may remove 0.02 pu of flux, as the field winding shows it. A held field current removes flux only slowly. `../unconfirmed-readings.md` has the options, their numbers, and what is left.
- **Cost.** Right sensors are excluded half as often near a short circuit, but in about 1% of the other restarts of all controllers, where they hardly were. A gross common error is followed for about 20 ms.
- **Tests:** `before_a_short_circuit`, `under_excited_round_rotor` and `restart_near_a_short_circuit` in `tests/system/test_sensor_exclusion.py`.
