# A test requested a handover before its target had caught up

- **Symptom.** `FormerExecutorCommitsNothingAfterAHandoverAndFollows` timed out once under AddressSanitizer. 480 repetitions passed, and the log does not name the wait.
- **Probable cause.** The test's first commit needs only hosts 0 and 1, and a request for a host that has not yet reported that it is ready is dropped. With host 2 started late, the test hung in the same way.
- **Fix.** The test repeats the request while the epoch is still 1, and then passed with that late host. Its assertions are unchanged.
- **Since then** a request waits until its target has caught up, and the test makes a single request again.
