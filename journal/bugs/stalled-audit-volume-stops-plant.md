# A stalled audit volume stopped the plant

- **Found by** a model tester of the leads of a design review.
- **Symptom.** With `operator/audit` frozen for 8 s, one setpoint stopped plant time, and `audit_error` was null.
- **Cause.** The simulator's thread wrote, allocated and deleted the files.
- **Fix.** [`AuditWriter`](../audit-writer.md) makes those calls. The simulator waits 250 ms for a write, once. `audit_error` reports a call that has taken 3 s.
- **Test.** `test_audit_faults.py::test_plant_and_gateways_serve_while_the_volume_hangs`.
- **Cost.** A wake-up of a thread in each callback that has a new entry.
