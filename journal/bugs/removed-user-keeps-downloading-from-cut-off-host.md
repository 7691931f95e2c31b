# A removed user finished a download of the audit log from a host that was cut off

- **Found by** a model that tested the users on three hosts: 1.7 MB after the removal.
- **Cause.** Only the start of a download passed through the hosts' log.
- **Fix.** Each part of 64 KiB does.
- **Cost.** On hosts, one commit for each part; a download ends if its host loses the majority.
- **Test.** `test_host_without_a_majority_refuses_changes_logs_none_and_ends_its_downloads`.
