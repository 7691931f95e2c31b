# A host that had missed a run was backed up while the running hosts' gateways were down

- **Found by** a model tester of the fixes to backups: the backup lacked an acknowledged setpoint.
- **Cause.** The command asked the simulated gateways, which a fault can crash and `--http-port` can move.
- **Fix and cost.** It [asks the hosts' own ports](another-plant-blocks-backup-of-stopped-hosts.md).
- **Test:** `test_stopped_host_refuses_a_backup_while_the_others_run_and_otherwise_dates_it` in `test_backup_content.py`, which now crashes the gateways.
