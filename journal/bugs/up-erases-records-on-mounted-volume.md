# `up` on several hosts erased the records of a mounted `nodes/`

- **Found by** a model tester (several hosts).
- **How it showed.** Each executor in turn emptied its volume, and exited with "Device or resource busy".
- **Cause.** The initial state had only symbolic links to records on another file system, and the start then deleted their targets with `nodes/`.
- **Fix.** The initial state of hosts has copies where it cannot have hard links. `nodes/` is replaced by a `DirectoryChange`, which keeps links and mount points; see [the design](../directory-changes.md).
- **Test.** `test_directories_on_other_file_systems`, with links and with mounts.
- **Cost.** The plant's own file system needs space for one copy of the records, as it already did for its checkpoints.
