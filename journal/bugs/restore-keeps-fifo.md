# A restored replica blocked on a FIFO among its node's files

- **Found by** a model that ran the hosts' tests: `test_hung_record_file_does_not_keep_its_host_running_after_down` took 45 s, and failed now and then. No release has the bug.
- **Cause.** `DirectoryChange::remove_tree()` removed only regular files, so the archive later opened the FIFO to write its record.
- **Fix.** It also removes FIFOs, sockets and devices.
- **Cost.** A second listing of each directory.
- **Test.** That one, which takes 6 s again.
