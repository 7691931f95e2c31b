# A long run passed with a record beyond its time limit

- **Found by** a model that read the [fix for slow records](slow-record-stays-pending-in-long-run.md). The check in windows gave `pass`, and
  the whole check `stalled`, `no_outcome` or `not_replicated`.
- **Cause.** That fix counted a late completion, but no check judged the time limit after the longest lead-in of 120 s. Independently of it,
  the time without a second copy counted only from each window's start, so a limit longer than the window was never exceeded.
- **Fix.** A check carries the records without an outcome, who knows their triggers, and each delay that is still running, with its start,
  limit and backlog. The next check continues them. A pending record that was not carried stays pending, so the run is `undecided`.
- **Options.** `undecided` for every record that is pending for 120 s would have undone the earlier fix. Recomputing a delay from the events
  would fail healthy runs, because ended events are deleted with their log.
- **A false fail on the way.** With 300 triggers and a wiped archive, the other archive seemed to lack a record whose report was no longer
  carried. The carried locations now count as copies (`CarriedEvidence.KnowsACopyWhoseReportIsNoLongerCarried`).
- **Cost.** Three more lists in the findings, which older ones lack: 24 bytes for each such record, 56 for each report of its trigger and 64
  for each delay. They are empty while no record is under way.
- **Beyond the bound.** A trigger that every node has forgotten is carried too. If more than 256 of a unit have waited for 120 s, `records` stays `undecided`. Without
  retention, the oldest 256 triggers that lack a copy are carried beside the newest 256. The three tests after the first below failed without that.
- **What remains.** After the loss of an archive's disk, or with a `retention_count` above 256, the time for a second copy is judged only for the newest 256 triggers.
  Judging all would take each record's report and delay into the findings, up to 262,144 of them. `IsExpectedToMissAnOldRecordThatAWipedArchiveNeverCopies` shows it.
- **Test.** `CarriedEvidence.FindsARecordThatStallsAfterTheLongestLeadIn`, `FindsAStalledRecordWhoseTriggerEveryNodeHadForgotten`,
  `LeavesTheRecordsUndecidedIfMoreTriggersAreAwaitedThanCarried`, `KeepsARecordThatLacksACopyBehindManyNewerTriggers`, `FindsARecordWithoutAnOutcomeAfterTheLongestLeadIn`,
  `JudgesATimeLimitThatIsLongerThanTheLeadIn` and `LeavesALateRecordUndecidedIfTheFindingsLackItsDelays`. All failed without the fix.
