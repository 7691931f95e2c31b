# An upgrade made every snapshot unreadable

- **Found by** the model that listed the known bugs from the manual.
- **Cause.** A snapshot was only a checkpoint, whose sections depend on the build.
- **Fix.** The first return [computes it again](../backups-and-snapshots.md#snapshots-of-another-build), or else starts from its disks.
- **Cost.** That return takes as long as a replay. The header of a checkpoint and its list of files are now a fixed format.
- **Test:** `test_snapshot_upgrades.py`, with a snapshot that release 0.4.0 has saved.
