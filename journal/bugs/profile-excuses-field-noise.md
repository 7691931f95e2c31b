# A grid profile excused a field voltage that sensor noise swings by several pu

- **Found by** a model tester. `kpr = 200, tr = 0` failed, but passed under a profile with 0.03 Hz of noise.
- **Cause.** The detector of fast swings left out the allowance for `fluctuation_pu`, but not that for a profile.
- **Fix.** It leaves out both, for swings within half the spacing of the profile's recent rows, which the profile cannot cause.
- **Cost.** None.
- **Test:** `test_profile_does_not_excuse_noise_in_the_field_voltage`.
