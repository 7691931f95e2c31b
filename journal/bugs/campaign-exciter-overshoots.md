# A campaign's own ESAC8B tuning overshoots a step of 10%

- **Found by** the independent check, in run 51 of the campaign with seed 830000. About 35,000 other runs did not show it.
- **Cause.** The campaign counts that tuning (`kpr` 60, `kir` 30, `te` 0.3) as healthy, but after a step to 0.9 pu the voltage falls to 0.884 pu, exactly like the twin's. The run's `fail` is right; the campaign's is a false alarm.
- **Fix.** That variant has `kir` 12. The run's margin is -178% with 30, -72% with 25, -2% with 20, 18% with 15 and 28% with 12. No rule of the checker changed.
- **Cost.** One campaign run in 52 has a slower integrator.
- **Test:** `test_campaign_tuning_of_esac8b_survives_its_largest_step`. `test_overshoot_beyond_a_tenth_of_a_step_fails` keeps the old tuning's `fail`.
