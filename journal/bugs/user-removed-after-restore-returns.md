# A user that was removed after a restore returned at the first start on several hosts

- **Found by** a model tester (the operator's tools).
- **How it showed.** The backup was restored on each host, and the user was removed on one that was not the first executor. The token worked again.
- **Cause.** The executor compared only the names of the copies' files, and kept its own.
- **Fix.** It compares the audit logs, and takes the copy with the longest. It exits with 2 if another log is no prefix of that one and gives other users.
- **Test.** `test_user_that_is_removed_after_a_restore_stays_removed`.
- **Cost.** None.
