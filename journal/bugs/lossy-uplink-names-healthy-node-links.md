# Healthy links were named behind a lossy uplink

- **Found by** a model that tested [the fix for brief restarts](brief-uplink-failure-masks-failed-link.md), which caused it. No release has that fix.
- **Symptom.** While a unit's uplink lost 84% of its frames, `link_down` named 12 of the unit's 14 healthy node links.
- **Cause.** An uplink failure that was not yet named no longer masked the links behind it. They were named as soon as under 90% of its paths were down.
- **Fix.** That fix is reverted, as is [a related one](switch-reboot-with-lossy-link-names-healthy-link.md). The cost is that both of their bugs are open again.
- **Failed attempt.** Omitting the masking only if at most one node behind the uplink is reachable. In 600 runs with a lossy or flapping rack uplink and,
  at times, one running controller behind it, 39 named a healthy link that was not named before. Only 9 more failed links were named.
- **Result.** In 2,640 runs, most with a lossy or flapping link, `link_down` is raised and cleared at the same times as before those two fixes.
- **Other loss ratios** still named healthy links: at 80%, in each of 15 runs. [The rules for ambiguous links](../ambiguous-links.md) remove most of that.
- **Test.** `test_lossy_uplink_masks_the_links_behind_it`.
