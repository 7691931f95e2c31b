# A stored scenario with `[operators]` traffic kept the hosts from starting

- **Found by** a model tester (the operator's tools).
- **How it showed.** After a restore on one host, the others were given its `operator/scenario.toml` and were refused. After a power loss, `up` without a scenario was refused on all hosts.
- **Cause.** The stored scenario kept `operators.rate_per_s`, which `up` sets to 0 only when it reads that file by itself.
- **Fix.** The stored scenario has the rate 0, as it has no events, and so has the run's checksum for it. `restore` clears the rate in a backup of release 0.4.0.
- **Cost.** None.
- **Test.** `test_restored_scenario_with_operators_starts_the_other_hosts`, `test_run_with_operators_continues_without_its_scenario`.
