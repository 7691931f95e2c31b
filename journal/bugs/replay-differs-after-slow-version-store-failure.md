# A replay differed if a gateway restarted after a slow failure of `versions.store` (partly open)

- **Found by** a model that tested `setpoint-waits-for-other-gateways-disk.md`, which caused it.
- **Cause.** The run undid the failed write although it had completed, and the replay kept it. The gateway thus booted with different files.
- **Fix.** A write that has completed is not undone if its sync fails.
  If the write call itself stalls and fails, its data is kept, and written before the file's next use or the node's next boot.
- **Still open,** with no test. If the disk refuses that repetition too, the gateway boots without the data, which a replay has. The disk cannot be made to have it;
  the replay would have to drop that write and each one that was merged into it, and the event does not name those.
  By reading, so does a slow failure of the directory sync for a new file: that write is undone, so that its repetition syncs the directory.
- **Cost.** None.
- **Test.** `test_replay_is_identical_if_the_gateway_restarts_after_an_overdue_write_fails`.
