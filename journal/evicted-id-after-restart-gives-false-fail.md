# The eviction of an earlier run's request id gave `fail`

- **Found by** a model that ran a random load of retries across restarts.
- **Cause.** The checker counted 16,384 other ids from the id's first attempt in the checked history, although its binding was older.
- **Fix.** If the id's first decisive reply shows an older binding, by its version or by a conflict with no attempt in the history, one other id can evict it.
  That applies only on used disks, or with at least 16,384 attempts.
- **Cost.** The history does not show how full the tables were, so the checker no longer detects a premature loss of such an id once another has been bound.
- **Test.** `test_eviction_of_an_id_of_an_earlier_run_is_no_breach`.
