# A damaged header hid an audit file's entries from the pages

- **Found by** a model tester of clients.
- **Symptom.** One flipped bit in the id of a file's first line removed 1,529 of 4,001 entries from the pages.
- **Cause.** The id was read without its checksum. Without a header, a result was also listed beside its attempt in the previous file, and a result whose attempt was damaged was dropped.
- **Fix.** The id comes from an intact header, or else from the previous file. Any intact line of an entry lists it, once.
- **Test.** `AuditDamageTest.NoDamagedByteOfAHeaderHidesOrRepeatsAnEntry`.
- **Cost.** A page reads 16 KiB of each file that it skips, or the whole file if its header is longer.
