# A field-current ramp after flashing started from one noisy sample

Found by a model that tested the control loop with random scenarios.

**Symptom.** A `field_current` request during de-excitation gave a `twin_deviation` of 0.29% with the default noise and no fault.

**Cause.** During de-excitation and field flashing the field-current reference was the unfiltered measurement. The last sample's noise
therefore offset the whole ramp that followed, by 0.0009 pu of voltage at 0.3 pu.

**Fix.** The reference tracks with a time constant of 5 ms there. The run gives 0.07%. In 216 random runs of this kind the median distance
fell from 0.030% to 0.011%, and the worst from 0.21% to 0.064%. Noise has no bound, so this is a margin and no proof.

**Cost.** The ramp starts from the field current of about 5 ms earlier, and the digest of a run with de-excitation or flashing changes.

**Test.** `test_field_current_ramp_after_flashing_does_not_start_from_one_noisy_sample` in `tests/system/test_voltage_verdicts.py`.
