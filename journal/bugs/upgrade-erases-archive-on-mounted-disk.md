# The upgrade of a host erased an archive on a mounted disk

- **Found by** a model tester (the operator's tools).
- **How it showed.** The first start after release 0.3.0 emptied the disk and failed, and the hosts then waited without a message.
- **Cause.** As in [the bug of a new run](up-erases-records-on-mounted-volume.md). The merge also renamed files into `nodes/`, which fails between file systems.
- **Fix.** The shares are merged in a temporary directory, and reach `nodes/` as any initial state does.
- **Test.** `test_directories_on_other_file_systems`, with links and with mounts.
- **Cost.** None.
