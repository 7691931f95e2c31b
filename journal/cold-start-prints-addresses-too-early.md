# After a cold start, `up` could print addresses that still refused connections

- **Found by** a model that tested the core, once.
- **Cause (by reading).** `up` reported the plant at time 0. In a cold start the gateways have not completed a step by then, and only
  that shows that their ports are open.
- **Fix.** In a cold start it reports the plant two cycles later.
- **Test.** None. Twelve cold starts on one core did not show the bug before the fix.
