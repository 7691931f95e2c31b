# A restart loop kept a repaired link named

- **Found by** a model that tested [the fix for restarts](link-down-clears-when-a-controller-restarts.md), which caused it. No release has it.
- **Symptom.** While a controller restarted every 240 ms, `link_down` kept naming its rack's repaired uplink, and never named the failed link behind it.
- **Cause.** All paths of a returned node were ignored for 245 cycles, whatever their lease, and each return restarted that time.
- **Fix.** A path is ignored for its own lease plus 70 cycles: 84 for the control paths. A timer is reset only if it expired while the node was reachable.
- **Result.** The uplink clears at 563 ms and the link is named at 843 ms, as before the regression. In 199 random runs with one failed link and one later
  crash or pause, no `link_down` changed.
- **Tests.** `test_restart_loop_does_not_keep_a_repaired_uplink_named`, `test_link_behind_a_repaired_uplink_is_named_during_a_restart_loop` and
  `test_repaired_link_of_a_controller_clears_after_the_control_lease`.

## Still open

[The rules for ambiguous links](../ambiguous-links.md) fixed a clear of 80 ms after a second stop, and the naming of a rack's uplink for the link of its only running controller.
One case keeps two expected failures in `tests/system/test_liveliness.py`:

- **A failed link is not named** while the only other controller of its rack restarts repeatedly, because the uplink appears failed
  during each stop. [A fix for short stops](brief-uplink-failure-masks-failed-link.md) was reverted.
