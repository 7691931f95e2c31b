# A rollover of the alarm log marked an acknowledged standing alarm again

- **Found by** a model tester of the limits.
- **Symptom.** After 32,768 other changes, the restart of one of four observers marked a standing `node_dead`.
- **Cause.** The active alarm stood in for its dropped row only if the log had no later row.
- **Fix.** It does so whenever the row of its start is missing, and the later rows continue it.
- **Test.** `AlarmRowsTest.RestartedObserverRaisesNoNewOccurrenceAfterTheLogHasDroppedTheFirstRow`.
- **Cost.** None. Once that alarm has cleared, a restarted observer's row that came after the acknowledgement is marked, because nothing shows the earlier start any more.
