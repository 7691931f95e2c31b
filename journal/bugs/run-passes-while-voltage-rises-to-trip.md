# A run passed while an overspeed raised the voltage towards a trip

- **Found by** a model tester (area: the core): `pass` while the voltage rose from 1.24 to 1.29 pu in the last second, after a load rejection in the mode `field_current`.
- **Cause.** Only the regulated quantity had to settle, and the speed only with the breaker closed.
- **Fix.** In that mode with the breaker open, a voltage or speed that still rises is an open question. See [judging the final state](../judging-the-final-state.md).
- **Cost.** Such a run must last until the overspeed has peaked.
- **Test.** `FinalState.IsOpenWhileAnOverspeedRaisesTheVoltageAtAConstantFieldCurrent`.
