# Joint control failed at the end of a unit's reload

- **Found by** a model tester, on the reference plant: `unequal_sharing` or `station_off_target` 80 s after a breaker had closed, with no fault.
- **Cause.** The stabiliser answers each corner of the turbine's ramp with 0.6% of voltage. The breaker excused the first corner, and nothing the second.
- **Fix.** After 3 s at the loading rate, the end of the ramp is a disturbance of a fifth of that rise, 0.006 pu, which decays like any other. It needs a stabiliser.
- **Option.** Rounding the turbine's ramp would have eased the reference plant.
- **Cost.** None.
- **Test:** `test_end_of_a_reload_does_not_fail_joint_control`.
