# A host that resumed an ended run could give up before it had read that end

**Symptom.** On a loaded machine, in 1 of 450 resumptions of `host --local`, a host exited with "no majority of the hosts is left" and wrote no reports. `test_local_cascade_resumes_if_only_its_racks_had_finished` failed once so.

**Cause.** The replication's thread applies the stored end of the run. The other hosts could finish and exit before that thread had run, and the main thread then counted them.

**Fix.** It looks at the other hosts only after that thread's first update. No test forces the order.

**It returned,** in 3 of 100 runs of that test on a loaded machine. The three other hosts had confirmed the end and exited before the fourth had connected.
Hosts that resume an ended run now wait for each host that has neither had the end nor exited, for up to the failure timeout. A loop of the test's commands failed twice in about 110 runs before, and in none of 400 after.
