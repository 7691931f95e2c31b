# One host's unmounted volume erased the data of all hosts

- **Found by** a model tester of the changes to run starts and the audit log.
- **Symptom.** Host a started a run while `nodes/` or `operator/audit` was an empty mount point. The other hosts replaced their intact files with that state, and so did a's volume when it returned.
- **Cause.** `run_end.json` said that the directory had a run's files, but not which.
- **Fix.** It has a checksum for each node's directory and for the audit log. A host whose files differ yields to a live host with that run's end, and one with an empty directory never starts a run. A test for emptiness alone would miss the next step of the same fault: the host follows a run on the bare mount point, and then starts from its outdated volume. If no live host has unchanged files, the last one starts, because an operator may have deleted a file everywhere. The first version could pass the station in a circle, after which all hosts waited (2 of 10 runs of the test); a host that gets it back now exits too.
- **Test.** `test_host_whose_volume_lacks_the_last_run_does_not_start_the_next` and `test_hosts_that_all_lack_their_volumes_start_no_run` in `tests/system/test_run_starts.py`.
- **Cost.** An optional key in `run_end.json`. `down` and `up` read the nodes' files except the records, of which only the sizes count, so that `down` does not read whole archives. After a run of 0.4.0, only an empty `nodes/` or `operator/audit` is noticed. Hosts that have all lost a volume need `lost+found` in it to start.
