# A unit's alarm was off with good quality while its observers were not heard

- **Found by** a model that cut a gateway off from a unit's bridges. IEC 104 and Modbus showed no `peer_outvoted`, and 0 firing bridges, as current.
- **Cause.** Alarms and counts of nodes had the staleness of the measurement, which needs only one controller and one sensor.
- **Fix.** They are stale while any node of the unit may run unheard, or the gateway still fetches its changes. Modbus register 21 says so. The points of alarms
  that a gateway or archive raises also depend on those nodes. The plant's alarms had no flag in Modbus or the metrics: they get register 37 and `peerex_alarms_stale`.
- **Cost.** One more register and metric. Register 21 can be 1 while the floats have values.
- **Tests.** `test_alarms_and_counts_of_a_unit_are_stale_while_its_bridges_are_not_heard`, and `PointTableTest.AlarmIsStaleWhileAnyPossibleObserverIsNotHeard`.
