# The records of ended runs stayed on the host of their restore

- **Found by** a model tester (the operator's tools).
- **How it showed.** The other hosts listed none of them, and they were lost with that host.
- **Cause.** `operator/ended` was part of neither a share nor the initial state.
- **Fix.** It is part of both. A host only adds to its own, so records that release 0.4.0 left on one host reach the others when that host next starts a run.
- **The same mistake elsewhere.** A host that joined in mid-run did not get the disks of units that the plant file no longer has, so the next run could drop them. It now takes them from the initial state: `test_host_that_joins_in_mid_run_gets_the_disks_of_absent_units`.
- **Test.** `test_records_of_ended_runs_reach_every_host`.
- **Cost.** Each host stores them, once for each archive.
