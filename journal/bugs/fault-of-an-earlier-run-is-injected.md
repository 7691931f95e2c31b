# A fault request that was made in one run was injected in the next

**Symptom.** A host accepted `peerex fault` just after it had been cut off. The others ran `down` and `up`. When the link returned, the fault was injected into the new run.

**Cause.** A host sends each pending request to every new executor, and a request of the command line has no expiry. The takeover had refused a request of an earlier run; that check and its test were deleted with it.
The second reading of the tests had listed the scenario as lost, and porting it showed the bug.

**Fix.** The host that accepts a fault or a cancellation adds the number of its run, and every replica refuses another one. A setpoint needs none: it expires, and outlives a run anyway.

**Test.** `test_request_of_an_earlier_run_is_refused`. Its request later lacked an audit report and could expire, so the test passed without this check. It has been repaired.

**Cost.** A fault's entry has the run's number.
