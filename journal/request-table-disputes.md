# One request, two acknowledged versions

**Problem.** In run 4441 of campaign seed 1209, under 41% loss, a request went through both gateways. Three controllers
synced version 12033, and it was acknowledged. Their tables differed in other requests, so none had seen a quorum with its
digest. The fourth then sent its entry, 12034. The higher of two unconfirmed entries won, and a retry got 12034.

A controller that has voted cannot know whether its vote completed a quorum. It may give up an entry only on evidence
that the entry is not in three tables.

| Option | Why it lost or won |
|---|---|
| Vote only for confirmed entries | A peer with a different table would delay every request, and a restart forgets what was confirmed. |
| Never replace an entry | A split of two against two, or two against one with a controller down, would never be acknowledged. |
| Replace it only if two peers had other entries in the previous cycle | Chosen. While three tables agree, none of them sees two others. |

The peers page through their tables independently, so two reports of one request would rarely arrive together. Each
controller now answers a differing entry in its next page. Confirmation had a similar weakness: it added up equal digests of
different cycles. It now needs both in one cycle.

A setpoint that is in force still overwrites a lower entry of its request. To keep that from hitting an acknowledged entry,
a contended attempt takes its version from the latest cycle of its read, and not from the median.

**Measured** with generated runs of 20 s. Every 160 ms, two to five requests go through both gateways within 1.3 ms and are
retried later, under 20 to 55% loss on all controllers' links, or with partial cuts and one faulty controller.

| Rule | Requests | Acknowledged with two versions | `setpoint` violations |
|---|---|---|---|
| The higher entry wins | 10,354 | 26 | 25 |
| Two peers must differ | 41,526 | 0 | 0 |

The three changes were measured together. The general campaign had needed thousands of runs for one case.

Confirmation by equal digests was later found unsafe and removed; see [Reserved versions](reserved-versions.md).

Run 1571 of the same campaign retried a request for -0 with 0, which hashed differently and counted as a reused id.
