# A host without a majority logged refused setpoints as `unknown`, and answered faults with 500

- **Found by** a model that tested the audit log on three hosts.
- **Cause.** Only the HTTP response of a unit's setpoint knew that the host had refused the request.
- **Fix.** Such a setpoint has no entry, and the station's gets the same response as a unit's. The control socket tells a refusal from a failure, so a fault, a cancellation or an acknowledgement gets 503 and `refused`.
  An IEC 104 execution still gets no confirmation, and the entry `unknown`, which agree.
- **Cost.** None.
- **Test.** `test_host_without_a_majority_refuses_changes_logs_none_and_ends_its_downloads`.
