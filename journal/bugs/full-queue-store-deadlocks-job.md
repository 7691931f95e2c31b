# A job deadlocked when its tasks filled the server's store

- **Found by** a model that tested against outside software: 0 of 100 points on a store of 2 MB.
- **Cause.** A task is freed only after its result is stored, and a full server refuses that. The worker hid the error.
- **Fix.** Either side reports the refusal. The submitter then replaces the stream with one of half as many tasks, and doubles that limit again after eight times as many results. Acknowledging the task before its result would also free space, but loses the task with its worker.
- **Cost.** Each replacement repeats the running tasks.
- **Test.** `test_a_job_finishes_on_a_server_that_holds_few_of_its_tasks`.
