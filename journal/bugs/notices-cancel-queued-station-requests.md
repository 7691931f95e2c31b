# Order notices ended queued station requests of the same gateway

- **Found by** a model that tested the running plant. With 12 units at speed 0.02, 24 station requests and one more 0.35 s later, 16 were `partial`, without any fault.
- **Cause.** The later request sends a [notice](../order-of-requests.md#writes-that-are-already-in-a-gateway) for each part of each earlier one. A step reads 128, and a notice that had waited for more than a cycle cancelled its attempt.
- **Fix.** A notice for a later write of the same gateway is marked by its `mode`. It precedes that write in the gateway's input, so its wait does not matter.
  It still cancels an attempt that the same step has read, which could otherwise share its cycle with an earlier overtaken one. A later write of the other gateway sends its own notice.
- **Rejected** by argument. Omitting the notices when the later request addresses every unit is unsafe: if it skips a unit that was switched off meanwhile, the earlier part there can have the highest version.
  Exempting notices from the 128 does not help when the requests' own parts fill the steps.
- **Still open.** A cycle has 16 versions for each gateway, and 8 attempts of a unit are in progress. So a later station request can still end some of a longer queue: 1 of 49 was `partial` in one run (cause from the code, not traced).
  Versions from earlier cycles would be needed; the log of ids and the restart of a gateway rely on versions that follow time. `tests/known_bugs/timing/test_notices_end_long_queue_of_station_requests.py` shows it.
- **Cost.** Up to two notices for an attempt instead of one.
- **Test.** `StationTarget.LocalNoticeThatWaitsInABacklogCancelsNoRequest`, `StationTarget.LocalNoticeKeepsTheOrderOfVersionsAfterAnyPauseOrDelay` and `PendingWritesTest.WritesOfTheTargetOvertakeEachOtherAcrossUnits`.
