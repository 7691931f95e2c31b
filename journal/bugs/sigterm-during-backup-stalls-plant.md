# SIGTERM to an executor stalled the plant while a backup was written

- **Found by** a model tester, with the backup's disk frozen.
- **Cause.** The checkpoint's thread wrote the backup's file, and the replica waited for that thread before it handed the plant over.
- **Fix.** The command writes the file. The plant sends the bytes through a socket, from a thread that it can end at any time.
- **Cost.** One more copy of the compressed bytes. The backup of a host that stops alone fails.
- **Test:** `test_executor_exits_at_sigterm_while_its_backup_hangs` in `test_live_backups.py`.
