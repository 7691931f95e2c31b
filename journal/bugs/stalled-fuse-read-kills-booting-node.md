# A node that read a stalled FUSE volume at its boot was killed

- **Found by** a model that tested [the timeout for hung processes](hung-process-stops-its-plant.md). No release has the bug.
- **Symptom:** after 8 s the node got a `crash` event without an end, and stayed dead when the volume was back.
- **Cause:** `HangDetector` assumed that a wait for a file system has the state D. A FUSE request sleeps in state S.
- **Fix:** state S counts only if `/proc/PID/task/*/syscall` shows every thread waiting for a lock, a timer, a signal or a socket. The list names the idle calls, so an unknown call or a page fault makes the plant wait.
- **Cost:** a deadlock in another call, such as `read()`, is not detected, and neither is any deadlock where the kernel hides that file. Stopped and traced processes are detected as before.
- **Test:** `test_node_that_sleeps_in_a_file_system_call_is_not_hung`.
