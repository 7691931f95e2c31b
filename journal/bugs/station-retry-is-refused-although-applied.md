# The retry of an applied station request was refused after a restart with narrower limits

- **Found by** a model that tested restarts: one id had `acknowledged` and then `refused` in the audit log.
- **Cause.** The station checked only the present limits.
- **Fix.** It answers `unknown` where a unit would, by the same `may_have_been_valid()`.
- **Cost.** None.
- **Test.** `test_retry_beyond_narrower_limits_is_not_refused`.
