# A task that ended its whole worker was repeated for ever

- **Found by** a model that followed the design review's leads.
- **Cause.** Only failures that a worker reported were counted.
- **Fix.** A worker that gets a task's eleventh delivery reports it as interrupted. A worker that refuses a job returns its tasks through the submitter, so that does not count. SIGTERM does, because systemd answers an out-of-memory kill with it.
- **Cost.** A task that shared all ten workers with the culprit stays unfinished too, until `--resume`.
- **Test.** `test_a_task_stays_unfinished_after_ten_workers_have_ended_with_it`.
