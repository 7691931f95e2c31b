# An audit file that was damaged on one running host was lost on all

- **Found by** a model tester of the record of clients' requests.
- **Symptom.** The newest audit file of one of three hosts was deleted or had a bit flipped. Nothing reported it, and after `down` and `up` all hosts had that host's version, without users.
- **Cause.** Only the nodes' files had a verifier. The log appended to its descriptor and never compared the file with its memory, and the next run copied the starting host's file.
- **Fix.** `AuditWriter` compares the newest file with its memory each second, when it closes it and at the end of the run, and replaces a file that differs. `SegmentVerifier` has the checksums of a host's closed files. It reads one each second, each new one before it enters a checkpoint, and all at the end of the run. Damage restarts the replica from a checkpoint. See [the design](../audit-writer.md).
- **Test.** `test_audit_faults.py::test_file_that_is_damaged_on_one_host_is_repaired_before_the_next_run`, for both kinds of file and of damage.
- **Cost.** Up to 8 MiB of reads a second, from the page cache. A replica reads its closed files, at most 1 GiB, at its start and its end. Damage between `down` and `up` is still not found.
