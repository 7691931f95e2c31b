# An acknowledgement through an incomplete log revoked earlier ones

- **Found by** a model tester of clients.
- **Symptom.** A gateway with an empty disk acknowledged the fourth occurrence of an alarm. Once it had the whole log, three occurrences were marked.
- **Cause.** An acknowledgement was a time and a count of the occurrences in one gateway's log, and it replaced the stored one.
- **Fix.** An acknowledgement names each occurrence, so storing it is a union. See [the design](../alarm-acknowledgement.md).
- **Test.** `AlarmRowsTest.AcknowledgementsThroughAnySubsetsOfTheLogCoverExactlyTheirUnion`. The fixture of 0.4.0 in `test_audit_permissions.py` has the old form.
- **Cost.** About 25 bytes for each acknowledged occurrence in each file's header, for at most 123,000. The old form is still read. A count that 0.4.0 has already lowered stays so; those occurrences are marked, and can be acknowledged again.
