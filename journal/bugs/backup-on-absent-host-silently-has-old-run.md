# `backup` on a host that had missed the last `up` succeeded with the previous run's data

- **Found by** a model tester of the operator's tools: the backup lacked an acknowledged setpoint.
- **Cause.** The command trusted the host's own record of an agreed stop.
- **Fix.** It asks the other hosts' gateways, and refuses if a plant on several hosts answers. It sends no token, since any program can listen there. [A later fix](another-plant-blocks-backup-of-stopped-hosts.md) asks the hosts' own ports instead.
- **What remains.** If the others have run the plant and are now stopped or unreachable, this host has the same files and gets the same answers as if they had not, so no rule can tell the two apart. Refusing both would forbid the backup of the last disk of a destroyed plant. The command therefore succeeds, and prints on standard error when this host stopped.
- **Test:** `test_stopped_host_refuses_a_backup_while_the_others_run_and_otherwise_dates_it` in `test_backup_content.py`.
- **Cost.** Up to 2 s for each gateway of a host that does not answer. A new plant on the same addresses and ports also causes the refusal.
