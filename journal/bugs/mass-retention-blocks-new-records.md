# Setting `retention_count` on a large archive lost new records

- **Found by** a model tester of the limits: with 9,600 records, 32 of 96 new ones were lost.
- **Cause.** All expired records were queued for removal at once, and removals took the whole budget of each step.
- **Fix.** Expired records wait in a list, from which up to two leave in a step while few removals are pending. Removals leave half of the budget to the commits.
- **Not chosen.** A queue of removals with a low priority alone would still write 262,144 index entries ahead of a new record's, for 8 s.
- **Test:** `test_deletion_of_many_expired_records_delays_no_new_one`.
- **Cost.** An expired record's entry stays in the index until its files go.
