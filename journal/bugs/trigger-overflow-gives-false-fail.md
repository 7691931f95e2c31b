# Beyond 4,096 open triggers, the documented behaviour got `fail`

- **Found by** a model tester of the limits: 576 records were reported as `not_archived`, and also counted as `stalled`.
- **Cause.** The checker took a trigger as known to a node until that crashed, although its table has 4,096 entries.
- **Fix.** A node's knowledge also ends at the 4,096th later trigger of its unit, which the checker counts itself, if the node then has `capacity_exceeded` and the record was reported as lost.
- **Cost.** None.
- **Test:** `test_triggers_that_the_nodes_have_displaced_are_lost_and_not_stalled` in `test_record_time_limits.py`.
