# A host without a majority reported an unknown attempt only to itself

- **Found by** a model that tested three hosts. An undeclared retry at another host then replaced a newer setpoint.
- **Cause.** The notice went to the other gateway's printed address, which can be this host's.
- **Fix.** It goes to the printed addresses of both gateways, which are two hosts.
- **Cost.** A second notice for each `unknown`, which waits 500 ms if either of those hosts is silent. If the only other one is down too, the retry is as in [the open case](undeclared-retry-replaces-newer-setpoint.md).
- **Test.** `test_host_without_a_majority_reports_an_unknown_attempt_to_another_host`.
