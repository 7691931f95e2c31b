# `snapshot save` failed while the audit volume was full

- **Found by** a model tester of the changes to backups and snapshots.
- **Symptom.** It failed with the error of the audit log, which a snapshot does not have.
- **Cause.** It shared the backup's capture of the whole state directory.
- **Fix.** A snapshot captures only its three files about records.
- **Test.** `test_return_on_a_full_volume_has_one_entry_after_a_kill` in `tests/system/test_audit_faults.py`.
- **Cost.** None.
