# A host erased the directory of another plant of release 0.3.0

- **Found by** a model tester (the operator's tools).
- **How it showed.** With a mistaken `--directory`, the host joined and replaced the other plant's only records.
- **Cause.** Only `operator/replication` identified a directory. A share or a restored backup has none, and counted as empty.
- **Fix.** The initial state lists a checksum of each share that went into it, and every later run inherits the list. A host with another share exits with 2, and removes the agreement and the log that it had begun to store. Nodes' files without a plant around them, as on a volume that outlasts its host's system disk, are kept in `operator/share`, and the host joins.
- **Test.** `test_directory_that_the_plant_has_not_merged_is_refused`, `test_host_that_has_kept_only_its_nodes_joins_and_keeps_them`.
- **Cost.** A new file, `operator/shares.json`. A backup that is restored on a host of a running plant is refused too, unless the plant started from it.
