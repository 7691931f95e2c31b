# After returns to a snapshot, a backup did not fit a disk of the plant's size

- **Found by** a model tester: a plant of 62 MiB had a backup of 280 MiB.
- **Cause.** Each hard link of an ended run became a file of its own.
- **Fix.** A record with the same archive, name and checksum is a hard link, in the backup and after `restore`, also of an older backup. The same plant's backup has 21 MiB.
- **Test:** `test_backup_of_release_0_4_0_is_restored_whole_and_shares_the_records_of_ended_runs` in `test_backup_content.py`.
- **Cost.** A backup with links has format version 2, which release 0.4.0 refuses.
