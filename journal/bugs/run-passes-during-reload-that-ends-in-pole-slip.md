# A run passed during a reload that ends in a pole slip

- **Found by** a model tester (area: the core): `pass` at 0.135 of 0.9 pu, and lost synchronism within 200 s with no further event.
- **Cause.** The last row decided whether to repeat the stability test with limiters, and no check looked at the error of the regulated quantity at the final load.
- **Fix.** The equilibrium at the final load decides that too, and its error is judged. See [judging the final state](../judging-the-final-state.md).
- **Cost.** Such runs have a second stability test.
- **Test.** `FinalState.IncludesTheLimiterThatActsAfterAReload` and `FinalState.IncludesTheErrorOfAFiniteGainAfterAReload`.
