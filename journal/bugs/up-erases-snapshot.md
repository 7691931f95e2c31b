# `up --placement` in the directory of a snapshot erased that

- **Found by** a model tester of the operator's tools.
- **Cause.** Only a directory with `replay.toml` counted as taken.
- **Fix.** `up` refuses one with `snapshot.json`.
- **Cost.** None.
- **Test:** `test_bad_requests_are_refused_and_the_run_continues` in `test_snapshots.py`.
