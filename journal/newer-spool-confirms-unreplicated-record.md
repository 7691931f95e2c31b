# A newer record's spool made an unreplicated record `complete`

**Found by** a model that read the replication of spools.

**Symptom.** A record that only the simulator's host had was listed as `pending`, and as `complete` once its sensor had spooled a later one.

**Cause.** The sender kept only each sensor's newest replicated trigger.

**Fix.** It keeps the newest 1,024.

**Test.** `test_replica_of_a_newer_spool_does_not_confirm_an_older_record` in `tests/system/test_distributed_records.py`, which failed without the fix.
