# A kill during a return to a snapshot left units with no setpoint, or with a mix of two states

- **Found by** a model tester of the operator's tools: six units came up with three different results.
- **Cause.** The return rewrote `nodes/` in place, and logged `applied` before that.
- **Fix.** One [change of the directory](../snapshot-return-commit.md) keeps the ended run and installs the snapshot's disks and record lists. The audit entry follows its commit, also after a kill.
- **Test:** `test_file_fault_during_a_return_leaves_the_old_or_the_new_state` in `test_snapshot_returns.py`.
- **Cost.** A return writes each changed file beside the old one, and reads the records once more. A snapshot has three more small files.
