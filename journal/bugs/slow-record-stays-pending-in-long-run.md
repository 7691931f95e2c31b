# A record that needed over two minutes stayed pending

- **Found by** a model tester (area: limits): the run was `undecided` with 3 pending records, whose files were complete.
- **Cause.** A late report was applied only to a lost record.
- **Fix.** A late completion is applied to a pending one too, and its files are verified.
- **Cost.** A record that is lost after two minutes stays pending, so the run is undecided. At first the fix also
  [passed a late record](late-record-passes-in-long-run.md).
- **Test.** `CarriedEvidence.CountsAPendingRecordThatCompletesAfterTheLongestLeadIn`.
