# A submitter retried for ever when the server's limits refused its queue

- **Found by** a model that tested against outside software, with `max_ack_pending` and `max_bytes_required`.
- **Cause.** Every error counted as an outage, and the consumer asked for 2^31 pending messages.
- **Fix.** An error that the server has answered is a `QueueLimitError`, unless its code names an outage. Five in a row that fewer tasks cannot avoid end the job with 2. The consumer names no limit.
- **Cost.** None.
- **Test.** `test_a_job_that_the_server_can_never_hold_is_refused`, `test_a_job_runs_within_a_limit_on_unacknowledged_messages`.
