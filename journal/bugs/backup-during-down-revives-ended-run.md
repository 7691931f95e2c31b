# A backup that overlapped `down` revived the ended run

- **Found by** a model tester of the operator's tools: after a kill of all hosts, the executor continued the run alone, and its later setpoints were lost in a failover.
- **Cause.** A waiting backup forced a checkpoint after the stop, and the stop is no part of a checkpoint.
- **Fix.** No checkpoint is saved once the run has been stopped, and waiting requests are refused.
- **Cost.** Such a backup must be repeated.
- **Test:** `test_no_state_is_saved_once_down_has_taken_effect` in `test_live_backups.py`.
