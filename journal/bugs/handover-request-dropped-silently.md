# A request for a handover was dropped silently

- **Found by** a model that reviewed the design: a test had to repeat its request, and a restarted replica did not.
- **Cause.** The assigner erased a request whose host had not caught up.
- **Fix.** The request waits for ten failure timeouts, or until that host restarts or the epoch changes. A restart asks again until it has a new epoch.
- **Cost.** None.
- **Test.** `FormerExecutorCommitsNothingAfterAHandoverAndFollows` makes one request again.
