# A very slow dump failed `records` after the loss of an archive's disk

- **Found by** the model that tested the last fixes of volumes, backups and waiting writes. At `dump_rate_mbit_s = 1`, two triggers exceeded their limit by 2%.
- **Cause.** The archive fetched two records of each sensor at once, to hide round trips. At that rate this only doubled the time of each.
- **Fix.** It starts no second repair for a sensor if the shared rate would make it take over 1,000 cycles, at less than a chunk in each. The checker is unchanged.
- **Cost.** None.
- **Test:** `test_a_wiped_archive_copies_slow_records_of_one_sensor_in_turn` in `test_record_time_limits.py`.
