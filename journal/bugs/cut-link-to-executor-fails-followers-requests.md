# One cut link failed all requests of a follower

- **Found by** a model tester (the record of clients' requests).
- **How it showed.** The follower heard a majority, but not the executor, and refused every request until the repair.
- **Cause.** Requests and log entries travel only between a host and the executor, and the plant moved only if a majority had lost that.
- **Fix.** A ready host that is not drained takes the plant over if, for two failure timeouts and at least 2 s, it has the executor's links and a further one. The set only grows, so a lasting fault causes a bounded number of moves. Relaying through a third host was not built: it needs a second path for requests, entries and clock offsets.
- **Cost.** One handover. A follower stays unavailable if no such host exists.
- **Test.** `test_host_without_a_link_to_the_executor_serves_again`.
