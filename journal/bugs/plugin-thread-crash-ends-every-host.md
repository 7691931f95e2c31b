# A crash in a plug-in's own thread ended every host, also after each restart

- **Found by** a model that tested plug-ins on several hosts.
- **Symptom:** a failed assertion in a helper thread ended each executor at the same cycle. No replica reached the entry of `down`.
- **Cause:** the signal handler blamed the plug-in only in the calling thread. Any other crash counted as a defect of the program.
- **Fix:** the attribution is reversed, and the fork server makes it. A node's process marks itself in shared memory at its first call of a plug-in, and clears the mark if one of its own two threads fails. A crash or exit with the mark set is the plug-in's. A handler for all threads would have missed a stack overflow there, which leaves it no stack, and `exit()`.
- **What is left:** a deterministic crash of the program itself after a committed input would still end every host. None is known.
- **Cost:** None.
- **Test:** `test_failure_in_a_thread_of_the_plugin_crashes_only_its_own_node`. `test_crash_of_a_controller_outside_its_plugin_gives_no_verdict` guards the other side; it found that the first version blamed the plug-in for a signal to the watchdog's thread.
