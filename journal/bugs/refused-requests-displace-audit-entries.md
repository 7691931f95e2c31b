# Refused requests displaced the audit entries of changes

- **Found by** a model that listed the known bugs. A viewer's 224,000 forbidden requests erased an earlier setpoint's entry in 98 s.
- **Cause.** The log kept its newest 256 files, whatever they had.
- **Fix.** [Retention by the size of the changes](../audit-retention.md).
- **Cost.** The log can take 3 GiB instead of 1 GiB. Headers have a new member, `retention`; a log without it opens unchanged. Closing a file parses it once.
- **Test.** `RefusalsDisplaceNoChange`, `CompletesCopiesThatAKillHasInterrupted` and `KeepsTheChangesOfSegmentsWhoseHeadersHaveNoRetention` in `tests/operator/audit/audit_log_test.cpp`.
