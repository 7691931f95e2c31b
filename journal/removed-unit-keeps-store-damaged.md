# `store_damaged` stays active if a removed unit's record has no copy left

- **Found by** a model that tested the fixes of records.
- **Cause.** By reading: since `removed-unit-records-are-not-repaired.md` such a record is checked, but without a source it gets no outcome.
- **Still open.** No fix was tried.
- **Test.** `tests/known_bugs/p3/removed-unit-keeps-store-damaged` is expected to fail.
