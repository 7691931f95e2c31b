# With an archive on another file system, no run could be replayed

**Found by** a model that tested the operator's tools. `nodes/archive1` was a link to another disk, and the replay said that `initial_state` has no directory `nodes`.

**Cause.** The initial state has hard links to the records, which cannot cross file systems.

**Fix.** Such records are copied. **Cost.** `up` then needs time and space for that archive's records, for each of the five kept runs.

**Test:** `test_replay_starts_from_an_archive_on_another_file_system`, which failed without the fix.
