# After a return to another plant's snapshot, the next `up` lost every setpoint

- **Found by** a model tester: all stores counted as lost disks.
- **Cause.** The return adopted the other plant's identifier, but `identity.json` kept the old one.
- **Fix.** Such a snapshot is refused. Adopting the identifier would have orphaned the stores of absent units, and the plant's own snapshots.
- **Test:** `test_snapshot_of_another_plant_is_refused` in `test_snapshot_returns.py`.
- **Cost.** A second plant needs a backup of the first to use its snapshots.
