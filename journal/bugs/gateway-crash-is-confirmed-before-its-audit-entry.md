# A gateway's crash or pause is confirmed before its audit entry is synced

- **Found by** a model, in the second reading of eased tests.
- **Symptom.** After `peerex fault crash gateway1` had succeeded on one machine, a power loss left no entry in the audit log.
- **Cause.** A gateway cannot pass on a reply after it has crashed, so that reply does not wait for the sync. The exception covered every gateway, also for the command line and for a request through the other gateway.
- **Fix.** It applies only to the gateway that forwards the request.
- **Cost.** Those replies take one sync longer.
- **Test.** `test_power_loss.py::test_confirmed_crash_of_a_gateway_is_in_the_audit_log_after_a_power_loss`.

**Open:** an HTTP request that stops its own gateway, which is that test's expected failure. The entry would have to be synced before the fault is injected. That was not attempted.
