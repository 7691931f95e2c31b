# A failed sync of the audit log lost entries

- **Found by** a model tester of the leads of a design review.
- **Symptom.** ext4 failed its writes for 150 ms under load. After `down` and a remount, 12 to 25 acknowledged setpoints had no entry.
- **Cause.** Linux marks the pages of a failed sync as clean. The next sync succeeded and overwrote the error before the poll that would have repaired the file.
- **Fix.** A failed sync stays an error until a new file, written from memory, has been synced and has replaced the old one. A segment stays in memory until it is closed and durable.
- **Test.** `test_audit_faults.py::test_lines_of_a_failed_sync_are_written_again`.
- **Cost.** A repair needs up to 4 MiB of free space, and until then later lines are only in memory.
