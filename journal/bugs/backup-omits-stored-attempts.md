# A backup omitted the request ids that the gateways had stored in a stall

- **Found by** a model tester: after a restore, an undeclared retry replaced a newer setpoint.
- **Cause.** `operator/GATEWAY_attempts.json` was not in the list of files.
- **Fix.** It is now.
- **Cost.** None.
- **Test:** `test_backup_has_the_request_ids_that_a_gateway_has_stored_in_a_stall` in `test_live_backups.py`.
