# Deleting an ended run on stopped hosts refused backups, and kept a majority from starting

- **Found by** the model that tested the repair of files between runs, which had caused it.
- **Cause.** The files of `operator/ended/N` counted as damaged after the deletion that the manual allows.
- **Fix.** An ended run whose whole directory is gone is not compared, unless its parent is empty like an absent volume.
- **Cost.** An ended run that is deleted on the starting host is deleted on all.
- **Test.** `fixed/test_deleted_ended_run_blocks_hosts.py`.
