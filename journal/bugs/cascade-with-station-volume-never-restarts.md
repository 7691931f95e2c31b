# A cascade whose station had its own volume could not start a second time

- **Found by** a model tester: every later `up` failed.
- **Cause.** The previous run was renamed from the station's file system to the cascade's.
- **Fix.** Between two file systems it is copied, synced and then deleted. If its initial state does not fit, the start continues without that.
- **Test:** `test_cascade_with_a_station_on_another_file_system_starts_again` in `test_snapshot_returns.py`.
- **Cost.** Such a start copies the station's history and initial state.
