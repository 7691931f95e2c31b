# A confirmed return had no audit entry after a full volume and a kill

- **Found by** a model tester of the changes to backups and snapshots.
- **Symptom.** The return took effect, and the log had no `snapshot_restore`.
- **Cause.** `unlogged_return.json` was deleted although the entry was only in memory.
- **Fix.** The file stays until the entry is durable, and a start appends the entry only if the log lacks it. The file has only the newest return, so an earlier one on the same full volume is still lost by a kill.
- **Test.** `test_return_on_a_full_volume_has_one_entry_after_a_kill` in `tests/system/test_audit_faults.py`.
- **Cost.** A start or `down` that finds the file searches the audit log once.
