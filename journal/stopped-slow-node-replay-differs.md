# After an outside SIGSTOP of a `slow` node, the replay gives another digest

- **Found by** a model that tested the fix of `killed-slow-node-replay-differs.md`.
- **Cause.** By reading: the node's delayed frames for the rest of the segment are already in the LANs. In the replay the pause holds them back.
- **Still open.** Unlike a crash, a pause does not cut the port, so the frames would have to be recalled. That was not tried.
- **Test.** `test_stop_of_a_slow_node_is_replayed` is expected to fail.
