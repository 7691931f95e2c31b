# After an outside kill of a `slow` node, the replay gave another digest

- **Found by** a model that tested the engine.
- **Cause.** The node's delayed frames for the rest of the segment were already counted as expected. In the replay the crash ends the segment first.
- **Fix.** A crash uncounts the node's later messages.
- **Test.** `test_kill_of_a_slow_node_is_replayed`.
