# A shortened audit file revived a removed user

- **Found by** a model, in the design of [the rules for damage](../audit-damage.md).
- **How it showed.** The newest file lost its end, or was deleted, while the plant was down. The removed user's token was valid again.
- **Cause.** The log was the only record of the removal, and a missing end is no visible damage.
- **Fix.** On one machine, each removal also creates an empty file in `operator/revoked_tokens`, before it is confirmed. A log that opens with such a user removes that user again. A mark is true for ever, so no backup or snapshot has to keep it consistent. On several hosts, [the file is repaired](damage-before-up-reaches-all-hosts.md).
- **Cost.** One file and one sync for each removal. On one machine the other lost entries still go unnoticed.
- **Test.** `AuditLogTest.RemovalOutlastsTheLossOfTheEndOfTheLog`.
- **Open:** the unnoticed loss of entries on one machine, for which no fix was tried. `tests/known_bugs/timing/test_shortened_audit_file_loses_entries.py` is expected to fail.
