# Each start left another copy of mounted archives

- **Found by** a model tester of the changes to run starts and the audit log.
- **Symptom.** A host with mounted archives used 20 MiB more at each start, and exited on a full disk at the fourth.
- **Cause.** Each start copied the records and replaced the checkpoint store's equal files with the copies, while four earlier runs kept links to the old ones. After ENOSPC the partial copy stayed.
- **Fix.** A run's first checkpoint keeps a stored file of equal content. A failed start deletes its partial initial state.
- **Test.** `test_earlier_runs_share_the_records_of_archives_on_another_file_system` in `tests/system/test_run_starts.py`. The deletion after ENOSPC has no test of its own.
- **Cost.** A start reads each stored record once more.
