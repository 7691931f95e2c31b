# A study on workers waited for its last task

**Symptom.** After the NATS server had been killed and frozen, a study stood at 557 of 558 cases for 9 minutes beside three idle workers, once in four trials of `tests.audit workers`. The stream held the task.
It ran within two seconds of a query for the server's consumers.

**Cause.** A model later reproduced it on nats-server 2.9.10 with a plain client. A pull whose client has timed out, as at a frozen server, lowers the server's cached count of a consumer's messages.
The server refuses a pull without an expiry while that count is 0. A query corrects the count, but by the server's history not from 2.9.15 on.

**Fix.** Every pull has an expiry, so none depends on the count. `test_no_pull_depends_on_the_servers_count_of_messages` checks that; the stall itself has no test. **Cost:** a worker waits 20 ms for each job that has no task.

The submitter also replaces the stream if the consumer of the tasks is lost, which `test_a_submitter_queries_the_consumer_of_its_tasks_and_replaces_a_lost_one` tests.
