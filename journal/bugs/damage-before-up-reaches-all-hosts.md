# A file that was damaged between `down` and `up` reached all hosts

- **Found by** a model, in a review of the replicas' files.
- **How it showed.** One host's copies of a record were overwritten while the plant was down. That host started the next run, and the intact copies of the others were replaced. A changed audit file or an outdated volume did the same if no live host had unchanged files.
- **Cause.** The checksums of a run's end covered only the sizes of records and audit files, and no file of the state directory. The last host with changed files started the run with them.
- **Fix.** Each host stores a checksum of every inherited file. If no live host has unchanged files, the starting one fetches its damaged files from the others, and waits for an absent host that may have one. [The options](../replica-files.md#between-two-runs).
- **Cost.** `down` reads all records once more on each host, and so does `up` on the starting one. A new file, `operator/run_end.checksums`. With a damaged file whose only intact copy may be on an absent host, the plant waits for that host or `declare-lost`.
- **Test.** `tests/system/test_stopped_host_damage.py`.
