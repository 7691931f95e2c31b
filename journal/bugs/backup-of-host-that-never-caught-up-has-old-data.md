# A host that `down` had stopped before it caught up wrote a backup of its old data

- **Found by** a model tester of the operator's tools: it lacked an acknowledged setpoint and six records.
- **Cause.** A host that exits with its peers' verdict counted as one that has the run's end.
- **Fix.** Only a host that has computed the end counts.
- **Cost.** A second `down` on such a host says that others may still run.
- **Test:** `test_host_that_exits_with_the_verdict_of_the_others_refuses_a_backup` in `test_host_readiness.py`.
