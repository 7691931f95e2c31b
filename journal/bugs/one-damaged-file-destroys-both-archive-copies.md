# One damaged byte destroyed both archives' copies of a record

- **Found by** a model tester (several hosts).
- **How it showed.** After two runs, a changed byte in archive1's file made the record `lost` on all hosts.
- **Cause.** The checkpoint store has one file for each content, and each start linked both archives' paths to it.
- **Fix.** A start copies the initial state into `nodes/`. It keeps a file that already has its content, unless another one of the tree has the same inode, which also separates what release 0.4.0 merged. A restore in mid-run does the same.
- **Test.** `test_hosts_of_release_0_4_0_open_whole_and_their_archives_are_separated`, and `verify_stored_files()` in the tests of starts and upgrades.
- **Cost.** A host has up to one more copy of the earlier runs' records. Each start reads the nodes' files to compare them, and syncs them.
