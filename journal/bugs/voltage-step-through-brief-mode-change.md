# A voltage step, a brief other mode and a voltage setpoint fail the envelope

- **Found by** one of the 500 random sequences for [a joint target after voltage steps](joint-target-after-voltage-steps.md). f9ad183 has it too.
- **Symptom.** With `regulator.ramp_pu_s = 0.5`, a unit gets 1.05 pu, `reactive_power` 100 ms later, and 1.0 pu after another 20 ms. The voltage leaves the envelope, and is within 0.003% of the twin's. With the default step limiter, the same requests breach nothing.
- **Cause.** `SetpointEnvelope::change_mode` restarted the envelope at the voltage after any mode but `voltage`. The regulator keeps its reference, which still leads the voltage.
- **Fix.** The envelope's second ramp starts from the ramp that it had, but no further from the voltage than what is left of the earlier changes.
- **Cost.** None.
- **Test:** `test_voltage_step_through_a_brief_mode_change_has_no_violation`.
