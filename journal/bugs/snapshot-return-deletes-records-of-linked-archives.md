# A return to a snapshot deleted the later records of archives on another file system

- **Found by** a model tester of the operator's tools: each download gave 404, and `check` of the ended run failed.
- **Cause.** Where a hard link failed, the ended run got a symbolic link, and the return then deleted its target.
- **Fix.** The ended run gets a synced copy before anything is deleted, or a hard link to the previous ended run's copy. `up` replaces the links of release 0.4.0 whose targets still exist.
- **Test:** `test_return_keeps_the_records_of_archives_on_another_file_system` and `test_start_replaces_the_links_that_release_0_4_0_gave_an_ended_run` in `test_snapshot_returns.py`.
- **Cost.** The plant's own disk needs space for one copy of such archives.
