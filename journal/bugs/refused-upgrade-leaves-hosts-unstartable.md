# A refused upgrade left hosts that neither build started

- **Found by** a model tester of the changes to run starts and the audit log.
- **Symptom.** The new build refused an interrupted run of 0.4.0, and advised ending it with that release. That then refused `log-s1`.
- **Cause.** Each host rewrote the log in format version 2 before it could know that the run was another build's.
- **Fix.** The file keeps version 1 while that holds its whole state, which is until a declaration of lost hosts. Refusing earlier would not do: only the other hosts' logs tell whether the run has ended.
- **Test.** `LogFileTest.HasVersion1UntilARecordNeedsVersion2`. The tester's script, which needs a build of 0.4.0, passes.
- **Cost.** One more rewrite of the file at the change to version 2. After `declare-lost` with the new build, 0.4.0 can still refuse the log.
