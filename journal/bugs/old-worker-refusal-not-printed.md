# A submitter did not print the refusal of an earlier release's worker

- **Found by** the model that tested the fixes of the queue, which had caused it.
- **Cause.** The worker's status got two members, and one without them was dropped.
- **Fix.** They have defaults.
- **Cost.** None.
- **Test.** `test_a_submitter_prints_the_refusal_of_an_earlier_releases_worker`.
