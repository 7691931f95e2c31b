# A record that needed over two minutes stayed pending

- **Found by** a model tester (area: limits): the run was `undecided` with 3 pending records, whose files were complete.
- **Cause.** A late report was applied only to a lost record.
- **Fix.** A late completion is applied to a pending one too, and its files are verified.
- **Cost.** The time limit of such a record is judged only in its first two minutes. One that is lost after them stays pending, so the run
  is undecided.
- **Test.** `CarriedEvidence.CountsAPendingRecordThatCompletesAfterTheLongestLeadIn`.
