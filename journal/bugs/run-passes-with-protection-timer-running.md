# A run passed while the timer of a protection was running

- **Found by** a model tester (area: the core): a run and its study passed after 6.3 s above an overvoltage stage with a delay of 10 s.
- **Cause.** No final check looked at the protection.
- **Fix.** A pickup of either protection, in the last row or in the final equilibrium, is an open question, so a study extends its base case and finds the trip. See [judging the final state](../judging-the-final-state.md).
- **Cost.** None.
- **Test.** `FinalState.IsOpenWhileTheTimerOfAProtectionRuns`.
