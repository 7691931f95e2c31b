# A new host kept a mistyped `--set`

- **Found by** a model tester (several hosts).
- **How it showed.** The corrected command was still refused by the other hosts.
- **Cause.** The host stored its scenario before any other had accepted it, and `up` without a scenario starts from the stored one.
- **Fix.** `operator/scenario.unconfirmed` marks that scenario until the host has a replica, and `up` ignores it meanwhile.
- **Cost.** A host that has never joined needs its whole command again.
- **Test.** `test_new_host_forgets_a_scenario_that_no_run_has_used`.
