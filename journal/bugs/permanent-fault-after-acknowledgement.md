# A conditional permanent fault passed without its second half

- **Found by** a model tester.
- **Cause.** The checker takes the second fault for a repetition of the first, so only the lockout showed that it had not happened. A lockout later than the run's duration was dropped.
- **Fix.** Such a scenario is refused, like one whose second fault is that late.
- **Cost.** None.
- **Test:** `LineProtection.RefusesAConditionalFaultWhoseLockoutCannotHappen`.
