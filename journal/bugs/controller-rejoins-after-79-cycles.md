# A controller stayed out for 79 cycles while its peers excluded six right sensors

- **Found by** a model that tested studies, once in about 24,000 campaign runs. Another found the same with 11 cycles.
- **Cause.** The report blamed the peers' estimate of uncertainty. A trace showed an honest 0.7 pu. The peers had instead applied the rule for a restart of the unit, which overrules high readings on an uncertain estimate. It began whenever most controllers were joining, also after a mere gap in their samples, when the estimate is that of the short circuit before the gap.
- **Fix.** The rule applies only until a controller's observer has settled once. After a gap the earlier verdicts stand, which a restarted controller lacks. In generated cuts, pauses and crashes of three controllers in a short circuit, `slow_rejoin` fell from 31 of 400 runs to 0 of 1,200. 720 new runs of `benchmarks/sensor_fault_sweep.py` kept every count and distance.
- **Cost.** Sensors that all turn high during such a gap are followed until the observer is certain.
- **Test.** `regressions/peers_regain_sensors_after_a_short_circuit.toml`, `fixed/test_controller_rejoins_after_11_cycles.py`.
