# Two IEC 104 executions of one selected version were both confirmed

- **Found by** a model that tested IEC 104, in 60 of 60 rounds with two masters.
- **Cause.** The version was compared in a quorum read, and written some round trips later. A request between its read and its write was invisible.
- **Fix.** An execution is a conditional attempt: it binds its id, waits until every request with a lower version has ended, and compares again. [The design](../station-target.md) has the options and the costs.
- **Cost.** An execution takes about 200 cycles instead of 20, and is refused if any other request for its unit is bound meanwhile.
- **Test.** `ConditionalSetpoint.NeverReplacesAConcurrentOne`, `OneChangedUnitCancelsAStationRequest`; `test_only_one_of_two_iec104_executions_is_confirmed_and_a_cut_makes_the_target_stale`.
