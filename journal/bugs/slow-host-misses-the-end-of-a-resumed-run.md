# A host that resumed an ended run could give up before it had read that end

**Symptom.** On a loaded machine, in 1 of 450 resumptions of `host --local`, a host exited with "no majority of the hosts is left" and wrote no reports. `test_local_cascade_resumes_if_only_its_racks_had_finished` failed once so.

**Cause.** The replication's thread applies the stored end of the run. The other hosts could finish and exit before that thread had run, and the main thread then counted them.

**Fix.** It looks at the other hosts only after that thread's first update.

**It returned,** in 3 of 100 runs of that test on a loaded machine. The three other hosts had confirmed the end and exited before the fourth had connected.
Hosts that resume an ended run now wait for each host that has neither had the end nor exited, for up to the failure timeout. A loop of the test's commands failed twice in about 110 runs before, and in none of 400 after.

**Tests.** `test_thread_order.py` has one for each fix, which fails without it: `test_host_resumes_an_ended_run_if_its_threads_start_after_the_others_have_exited`, and
`test_hosts_that_resume_an_ended_run_wait_for_one_that_starts_later`. The second shows the wait, with a late host that has stored the end. Without `--local`, that host then waits out the failure timeout itself.
