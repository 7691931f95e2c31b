# A grid overvoltage gave `fail` as the V/Hz limiter took over from the stator-current limiter

- **Found by** a model that tested the fix of `stator-limiter-opposed-to-volts-per-hertz-gives-false-fail.md`.
- **Cause.** The stator current was briefly below its limit.
- **Fix.** The V/Hz limiter counts above the setpoint whenever a synchronised unit absorbs reactive power: the grid then holds the voltage up, not the field.
- **Cost.** None; the run is still a breach.
- **Test.** `test_grid_overvoltage_beyond_the_under_excitation_limit_is_outside`.
