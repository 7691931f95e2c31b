# The backup of a stopped host took an outdated volume

- **Found by** a model tester of the operator's tools: it had 1.001, and the plant's next run 1.004.
- **Cause.** Only `up` compared the files with the checksums of the run's end.
- **Fix.** `backup` does too.
- **Cost.** It reads the files twice. A host with one damaged file has no backup until the next `up` repairs it.
- **Test:** `test_stopped_host_refuses_a_backup_of_an_outdated_volume` in `test_backup_content.py`.
