# An outage of the server of over 60 s killed the running tasks

- **Found by** a model that tested against outside software.
- **Cause.** The worker took 60 s without an announcement for the submitter's end, also while it had no connection.
- **Fix.** Only the time of one connection counts.
- **Cost.** None. The first fix kept a worker with a finished result for ever, despite `--idle-timeout-s`, if the server never returned. The model that tested it found that.
- **Test.** `test_a_worker_keeps_its_job_through_an_outage_of_over_a_minute`.
