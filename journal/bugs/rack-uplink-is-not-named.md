# After two link failures, a rack's failed uplink was not named, or a healthy link was

- **Found by** a model that tested the alarms; the healthy link by 400 random runs with up to three link failures.
- **Cause.** The two failures cut a controller off from its bridges, a majority of its observers, so its peers' path alarms were discarded. And a
  `path_down` clears 100 cycles after its subject is declared dead, so that path counted both as down and as left out, which exceeded 100%.
- **Fix.** A path to a dead subject does not count as down. A node stays evidence if two of its nearest observers hear it on the same single LAN.
- **Failed attempt.** Counting the path alarms of any two observers named 116 healthy links in those runs instead of 16, because of the alarms that were waiting to clear.
- **Result.** In 300 of the runs, 498 failed links are named instead of 473, and 6 healthy ones instead of 11.
- **Test.** `AlarmLogTest.UplinkIsNamedAlthoughATrunkHasFailedBeforeIt`, which fails without either half of the fix.

## Healthy links that were named while nodes were stopped

- **Cause.** Without the stopped nodes' paths, all remaining paths of a healthy link could cross a failed one. And a failed uplink lost its alarm
  with its paths of the shortest lease, so the links behind it were named.
- **Fix.** A further link needs a down path, of any lease, that crosses no named link. A link is judged by the shortest lease among its reachable paths.
- **Failed attempt.** Rejecting a link only if such a path is up named eight bridges' links, which had none. That rule remains for the root switch's
  links, because [the last link of a failed switch](failed-unit-switch-uplink-is-not-named.md) has none either.
- **Result,** with [the fix for retained alarms](healthy-link-named-after-trunk-repair.md). In 1,000 random runs with up to three link failures and two
  groups of stopped nodes, 5 healthy links are named instead of 66, and 1,546 failed ones instead of 1,544. Six are named later, by up to 161 cycles.
- **Left then.** The four runs with those 5 have three link failures and a stopped controller. A failed link explains no path until it is named.
- **Tests.** `test_healthy_link_is_not_named_on_the_evidence_of_one_path`, `AlarmLogTest.LinkWhose*` and `UplinkStaysNamedWithoutItsPathsOfTheShortestLease`.
  `test_healthy_link_is_not_named_while_two_further_failures_are_unnamed` passes with [the rules for ambiguous links](../ambiguous-links.md), after [a partial fix](working-path-does-not-clear-healthy-uplink.md) was reverted.
