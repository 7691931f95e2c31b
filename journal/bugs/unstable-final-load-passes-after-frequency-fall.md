# A run passed at an unstable load that the governor had set

- **Found by** a model tester (area: the core): `pass` at 0.862 pu after a fall to 49.5 Hz, and a pole slip within 240 s.
- **Cause.** The stability test kept the plant file's load.
- **Fix.** It has the load that the turbine gives at the final frequency, within the gate's limits. The test before a trip has the load that the unit had reached. See [judging the final state](../judging-the-final-state.md).
- **Cost.** None.
- **Test.** `FinalState.HasTheLoadThatTheFinalFrequencyGives`.
