# An acknowledged setpoint stayed `unknown` in the audit log

- **Found by** the independent check, `hosts --seed 840001`. All hosts were killed 7 ms before two clients received `acknowledged`.
- **Cause.** Only the gateway reported the result, in a second request, and it replied to its client also if that request failed or took 2 s.
- **Fix.** `AttemptTracker` follows each audited attempt through its gateway's steps, which every replica repeats, and completes the entry at the next callback and at the end of the run. A station's attempt is complete when every unit has acknowledged it or was skipped. The gateway still reports each result, which adds no line if it is the same. If that request fails, the gateway waits out the 2 s, in which a killed simulator takes it along. Replying `unknown` instead would have let a failing audit disk stop all setpoints.
- **Test.** `test_audit.py::test_result_that_a_client_gets_is_in_the_log_although_the_simulator_refuses_it`, and `test_audit_faults.py::test_hosts_derive_the_results_that_no_gateway_reports`.
- **Cost.** Each attempt's report is kept until its result, and is in the checkpoints. A `refused` result that is lost still leaves `unknown`, which claims nothing false.
