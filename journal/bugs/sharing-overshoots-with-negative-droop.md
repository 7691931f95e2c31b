# With a negative droop, the sharing overshoots its excuse (open)

- **Found by** a model tester: three units with `droop_pu = -0.05` fail `unequal_sharing` at 0.0301 pu against 0.0288, in a swing that decays.
- **Cause.** The sharing loop's gain is `reactive_power_gain_per_s` over `transformer_x_pu` + `droop_pu`, so it rises by half, and the loop overshoots by 13%. The rule allows a tenth, as for one unit.
- **Tried.** Letting the allowance for overshoot decay with the loop's time constant still failed, at 0.0311 against 0.0310, and was removed. Anything wider is slack. Scaling the gain by that reactance would change the meaning of a documented setting.
- **Test,** expected to fail: `test_sharing_settles_with_a_negative_droop`.
