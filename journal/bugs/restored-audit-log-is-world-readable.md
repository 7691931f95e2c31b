# A restored audit log was readable by every account

- **Found by** a model tester of the public interfaces and documents.
- **Symptom.** After `restore`, the files in `operator/audit` had mode 644, and the plant kept appending to them.
- **Cause.** A backup had one mode for all entries, and a restore created each file with the default mode.
- **Fix.** Both give the audit files mode 600, by their names, so that older backups get it too. Each start corrects the mode of existing files.
- **Test.** `test_audit_permissions.py::test_restored_and_unpacked_logs_have_mode_600`, and `test_log_that_release_0_4_0_restored_gets_mode_600_and_opens_whole` on a directory that 0.4.0 wrote.
- **Cost.** None.
