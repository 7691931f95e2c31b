# Another plant on the same machines prevented the backup of every stopped host

- **Found by** a model tester of the fixes to backups. It was a regression.
- **Cause.** The command took any gateway of a plant on several hosts for its own.
- **Fix.** `up` stores the path of the placement file in `operator/placement_path`. The command makes a TLS handshake with each host's port, which succeeds only with the plant's key. The host then sends the identifier that its plant has agreed on, because two plants can share a placement file. Copying the key into the directory was rejected, because it would spread the secret.
- **What remains.** Without the placement file or its key, or after an `up` of release 0.4.0, the command only warns.
- **Test:** `test_another_plant_on_the_same_ports_does_not_prevent_the_backup_of_a_stopped_host` in `test_backup_content.py`.
- **Cost.** One new request on the hosts' port. Up to 2 s for each silent host, and 10 s before a refusal, because a host may be stopping. A plant with another key counts one unauthenticated connection on each host.
