# An audit entry went back from `acknowledged` to `unknown`

- **Found by** a model that checked a record of clients' requests on three hosts.
- **Cause.** A host that had been cut off reported its timeout after the replicas had derived the acknowledgement, and the later line won.
- **Fix.** No report replaces an acknowledgement.
- **Cost.** None.
- **Test.** `AuditLogTest.LateTimeoutDoesNotReplaceAnAcknowledgement`.
