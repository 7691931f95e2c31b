# A gateway's crash or pause is confirmed before its audit entry is synced

- **Found by** a model, in the second reading of eased tests.
- **Symptom.** After `peerex fault crash gateway1` had succeeded on one machine, a power loss left no entry in the audit log.
- **Cause.** A gateway cannot pass on a reply after it has crashed, so that reply does not wait for the sync. The exception covered every gateway, also for the command line and for a request through the other gateway.
- **Fix.** Only the gateway that forwards the request needs its reply before the plant runs on. In that case the plant waits for the sync, for up to 2 s.
- **Cost.** Those replies take one sync longer, and in that case the plant stands still meanwhile. It then makes up the time, so the crash preceded the reply in 3 of 60 tries, against 1 of 60 before.
- **Test.** `test_power_loss.py::test_confirmed_crash_of_a_gateway_is_in_the_audit_log_after_a_power_loss`.
