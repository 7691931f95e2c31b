# A healthy uplink was named although a path across it worked

- **Found by** a model that ran random link failures.
- **Symptom.** With two racks' uplinks and the trunk down, and a controller paused, `link_down` named a third rack's uplink.
- **Cause.** An uplink counts as failed if 90% of its paths are down. Other failures that were not yet named could cause all of those.
- **Reverted fix.** While a path across an unnamed link works, it counts as failed only if a down path crosses no other failed link, apart from those behind it.
  This applies only once a link of the LAN is named. Without that condition, the links of a failed switch were named 20 ms later in one run.
- **Result.** In 700 runs, half of them variations of this case, 122 healthy links were named instead of 595. In these and 3,200 random runs, which
  also served to refine the rule, it made no run
  worse by the [measures of the sweep](link-down-settling-per-path.md).
- **Why it was reverted.** Those runs had no lossy link. With one, the fix [named a healthy link during a switch reboot](switch-reboot-with-lossy-link-names-healthy-link.md).
- **Test.** `test_healthy_link_is_not_named_while_two_further_failures_are_unnamed`. It passes with [the rules for ambiguous links](../ambiguous-links.md), under which such a link still masks those behind it.
