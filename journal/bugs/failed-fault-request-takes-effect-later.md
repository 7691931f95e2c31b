# A fault that was answered with 500 took effect later

- **Found by** a model, in a second reading of the tests.
- **How it showed.** With both followers frozen, the executor answered 500. The fault was injected when they resumed.
- **Cause.** The request was logged in the failure timeout, during which the frozen hosts counted as live.
- **Fix.** A fault, a cancellation, an alarm acknowledgement and a change of a user wait until a majority has answered a probe. Without that, the host refuses them before their client's timeout, and has sent them nowhere.
- **What remains.** If the majority is lost in the few milliseconds between its answer and the commit, or its disks hang, the entry is on some disks and no reply can be certain. A further round only moves that window to its own last message. The reply then has `"result": "unknown"`, and the next successful read shows the result. A setpoint has that result and its request id, so it pays for no probe.
- **Cost.** One round trip between the hosts, and up to 1 ms, for each such request.
- **Test.** `test_fault_that_the_executor_refuses_without_a_majority_has_no_effect`.
