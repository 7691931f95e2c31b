# Later records left the list after a backup was unpacked over the plant's directory

**Found by** a model that tested backup and restore.

**How it showed.** `down`, `tar -c`, `up`, a record, `down`, `tar -x`, `up`: the record was neither complete nor lost, although its files remained.

**Cause.** The backup replaces both indices and `settled.bin`, and nothing looked for record files that they lack.

**Fix.** On one machine, `up` lists each file in `records/` that is newer than its sensor's newest entry in any index as lost with `disk_error`. Older files are
ignored, because an interrupted deletion can leave them. **Cost.** One more listing of each archive's directory at start.

**Second fix.** The only checksum of such a record was in the overwritten index, but the archives' copies are independent. If they are equal and well formed, `up` adds the record to both indices as complete.
That also recovers the records that release 0.4.0 has listed as lost. On several hosts, the files that the last run did not leave make another host start the run.

**Test:** `test_later_records_stay_listed_after_a_backup_is_unpacked_over_them`, with equal and with differing copies.
