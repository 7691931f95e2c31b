# A backup that `tar` had unpacked started as the reference plant

- **Found by** a model tester of the public interfaces: its settings were overwritten.
- **Cause.** `up` used the stored scenario only beside a `plant.json`.
- **Fix.** It uses the stored scenario whenever there is one.
- **Test:** `test_backup_that_tar_has_unpacked_starts_with_its_settings` in `test_backup_content.py`.
- **Cost.** None.
