# A cascade passed shortly before an overvoltage trip

- **Found by** the model that tested the last fixes of volumes, backups and waiting writes. Two stations with one reactive power setpoint passed at 6,000 ms, and a unit tripped at 6,498 ms. 0.4.0 does the same.
- **Cause.** [The fix for healthy cascades](healthy-cascade-stays-undecided.md) skipped the equilibrium's pickups as well as its error.
- **Fix.** The model whose stations act alike always judges the pickups. A second model has the station's own lines, and the voltage that the common bus has in the last row. It judges pickups, the error, and the swings between stations, which the first cannot show. With `reactive_power_gain_per_s = 3`, two stations had passed for 60 s while their reactive powers kept swinging against each other.
- **Cost.** A cascade's stability test takes twice as long. A station that alone delivers reactive power is `undecided` if all stations doing so would reach a pickup.
- **Test:** `test_cascade_passes_before_overvoltage_trip.py` in `tests/known_bugs/fixed`, and `test_short_run_does_not_pass_a_loop_that_is_unstable_between_stations`.
