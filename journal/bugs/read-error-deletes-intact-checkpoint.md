# A read error deleted an intact checkpoint

- **Found by** a model tester (leads from a review of the design).
- **How it showed.** After EIO for one file during one start of all hosts, the plant never started again.
- **Cause.** `try_read_file` returned nullopt for any error, which the store took for a wrong checksum.
- **Fix.** It returns nullopt only for a missing file, and a dangling link is an error. Of its callers, only those that read a node's redundant file go on after an error of the medium. The store keeps an unreadable file, reads it again once a second, and meanwhile accepts another host's. At its start a host puts back the files that release 0.4.0 deleted, if its directory still has them.
- **Test.** `TryReadFile`, `test_checkpoint_outlasts_a_read_error_on_all_hosts`, `test_checkpoint_file_that_stays_unreadable_is_fetched_again`.
- **Cost.** An unreadable `settled.bin` stopped `up`, until [that was fixed](up-refuses-absent-audit-volume.md). A record that no archive can read gives HTTP 500 instead of 404.
