# A stalled disk of either gateway holds the plant at the next setpoint (open)

- **Found by** a model that tested the version store, which caused it. Release 0.2.0 stops only at the next alarm.
- **Cause.** Both gateways write `versions.store` for each setpoint. Plant time waits for every node's real sync, so that a run can be replayed.
- **Still open.** Nothing is lost, and the plant continues when the disk does. A fix is possible but was not built: a timeout for real syncs, recorded
  as a disk fault, would have to cover a write that reaches the disk after it was reported as failed.
- **Rejected on paper.** A later completion only postpones the stop. Storing only a gateway's own or leading versions brings back lower
  versions after a clock error; see `leading-survivor-replaces-later-setpoint.md`.
- **Test.** `tests/system/test_stalled_gateway_disk.py` is expected to fail.
