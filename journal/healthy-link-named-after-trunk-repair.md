# After a trunk's repair, `link_down` names for 20 ms the link of a sensor that was paused

- **Found by** a model that tested the fix of `rack-uplink-is-not-named.md`. Release 0.2.0 has it too.
- **Cause.** Presumed: the sensor's path alarms from before its pause are still waiting to clear when it counts as evidence again.
- **Still open.** No fix was tried.
- **Test.** `test_link_of_a_node_that_was_paused_during_a_repair_is_not_named` is expected to fail.
