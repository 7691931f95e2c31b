# A host that waited for the others blocked every host's backup

- **Found by** the model that tested the last fixes of volumes, backups and waiting writes. After `down`, one host started alone, and `backup` failed on all three. 0.4.0 wrote it on the two stopped ones.
- **Cause.** A host that answered counted as a running plant.
- **Fix.** A host answers with the number of the latest run in its directory, and only a later one than the stopped host's prevents the backup. That also replaces the wait of 10 s for hosts of the same `down`.
- **Cost.** None.
- **Test:** `test_host_that_waits_for_a_majority_prevents_no_other_backup` in `test_backup_content.py`.
