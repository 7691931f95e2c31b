# A removed token was valid again at the second start after damage

- **Found by** a model tester of the changes to run starts and the audit log.
- **Symptom.** The last block of an audit log of 0.4.0 was zeroed, with a user's removal. The token was invalid after one start, and valid after the next.
- **Cause.** Damage counts as harmless if the next intact line has the next id. The first new entry took the id of the lost removal.
- **Fix.** Damage at the end of the log that removes a user also uses up one id.
- **Test.** `AuditDamageTest.EntryAfterAZeroedEndRestoresNoToken`.
- **Cost.** A gap of one id. An id that an earlier build has already reused is not detected.
