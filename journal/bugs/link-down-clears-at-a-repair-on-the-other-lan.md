# `link_down` clears for 90 ms when a link of the other LAN is repaired

- **Found by** a model that tested [the fix for restarts](link-down-clears-when-a-controller-restarts.md). The previous release names the second link only after the repair.
- **Symptom.** With `u01.c2/a` and `b.u01/up` down, the first one's repair clears the second one's alarm, which is then raised again.
- **Cause.** The controller and its unit had declared each other dead but stayed reachable. Their paths count as working between the end of
  `node_dead` and the new `path_down`.
- **Fix.** The gap lasts 10 to 30 cycles, and the rest of the 90 ms was the delay of the new raise. So a named link [clears 30 cycles later](../ambiguous-links.md).
  Applying the wait after a node's return to single paths [had made other cases worse](link-down-settling-per-path.md).
- **Cost.** Those 30 cycles.
- **Test.** `test_link_stays_named_through_a_repair_on_the_other_lan`.
