# A host that returns with a verdict that the others forgot can be refused

- **Found by** a model that tested the fix of `old-disk-rolls-back-six-hosts.md`.
- **Symptom.** After a snapshot, it exits with 2 and advises an empty directory, which would delete the only copy of the verdict.
- **Cause.** By reading: its state has the higher version but fewer runs, so it counts as another plant's.
- **Still open.** No fix was tried.
- **Test.** `tests/known_bugs/p3/host-with-forgotten-verdict-is-refused` is expected to fail.
