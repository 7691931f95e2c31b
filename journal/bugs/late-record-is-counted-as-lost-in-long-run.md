# A late record stayed lost behind 10,000 newer ones

- **Found by** a model tester (area: limits): the report had 10,407 complete and 1 lost, and the archives 10,408.
- **Cause.** The list of records was cut before a late report could correct its entry.
- **Fix.** Older records that can still complete stay in the list.
- **Cost.** Up to 262,144 entries in the findings after a long outage of both archives.
- **Test.** `CarriedEvidence.CountsALateCompletionBehindTheListedRecords`.
