# A return to a snapshot on a full disk ended the plant without a verdict

- **Found by** a model tester of the operator's tools: `down` exited with 3.
- **Cause.** The run ended before anything was known to fit, and nothing caught the error.
- **Fix.** The request is refused without enough space. After an error before the [commit](../snapshot-return-commit.md), the plant starts a new run with its present data.
- **Test:** `test_return_on_a_full_disk_is_refused` and `test_plant_continues_with_its_data_if_a_return_fails_after_the_run_has_ended` in `test_snapshot_returns.py`.
- **Cost.** A return needs 4 MiB more than its copies.
