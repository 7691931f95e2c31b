# A long run understated the longest run of missed cycles

- **Found by** a model tester (area: verdicts): `max_miss_run` was one window's 30,000 instead of 120,000.
- **Cause.** The count began at 0 in each window.
- **Fix.** The findings carry the count of each bridge that is missing its cycles.
- **Cost.** One more list.
- **Test.** `CarriedEvidence.CountsARunOfMissesThatOutlastsTheWindow`.
