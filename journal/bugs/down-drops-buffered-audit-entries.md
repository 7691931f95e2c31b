# `down` dropped the audit entries that waited for a full disk

- **Found by** a model tester of clients.
- **Symptom.** Space was freed and `down` followed at once. Up to 216 confirmed faults had no entry, and `down` exited with 0.
- **Cause.** A failed write was repeated once a second, and the end of a run neither repeated it nor looked at the error. A return to a snapshot discarded the lines in the same way, and a backup omitted them.
- **Fix.** The log belongs to the process and outlasts a return to a snapshot. Its last act is to write and sync every line; if the disk still refuses, `down` says how many entries are lost and does not exit with 0. A backup fails while lines are only in memory. The effects of lines that a full buffer has dropped are stored as soon as there is room, and no longer with the next entry.
- **Test.** `test_audit_faults.py::test_entries_that_waited_for_space_outlast_their_run` and `test_down_reports_the_entries_that_the_disk_still_refuses`.
- **Cost.** `down` waits for an audit volume that hangs. Entries that the disk refuses to the end are still lost, but not silently.
