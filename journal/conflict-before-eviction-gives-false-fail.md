# Overlapping attempts of an evicted request id with different values gave `fail` (open)

- **Found by** a model that tested the fix of `evicted-id-after-restart-gives-false-fail.md`. The plant's answers were correct.
- **Cause.** To tell whether an id was bound before the history, the checker read only its first reply, a conflict that the overlapping
  attempt made inconclusive. It also did not relate a conflict to the overlapping attempt that bound the evicted id anew.
- **Test.** `test_overlapping_attempts_of_an_evicted_id_with_different_values_are_no_breach` is expected to fail.
