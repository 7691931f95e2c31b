# A stopped founder's backup had old data while added hosts ran

- **Found by** the model that tested the last fixes of volumes, backups and waiting writes. The backup had 1.01, and the added hosts had acknowledged 1.02.
- **Cause.** It asked only the hosts of its placement file.
- **Fix.** It also asks those of its stored agreement. A host that was added after this one had stopped is still unknown to it, which the printed warning covers.
- **Cost.** Up to 2 s for each silent added host.
- **Test:** `test_stopped_founder_refuses_a_backup_while_added_hosts_run_the_plant` in `test_host_changes.py`.
