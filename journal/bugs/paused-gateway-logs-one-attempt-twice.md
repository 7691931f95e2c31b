# One attempt got two audit entries after a long pause of its gateway

- **Found by** a model that sent 4,200 other requests during the pause.
- **Cause.** The log forgot an entry after 4,096 later ones, whether it had its result or not.
- **Fix.** Attempts whose gateway has not reported are kept apart. One whose result comes two files later stays listed as `unknown`.
- **Cost.** None.
- **Test.** `AuditLogTest.ResultOfAPausedGatewayJoinsItsAttemptAfterManyOtherEntries`.
