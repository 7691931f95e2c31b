# Slow sensors with a second fault hide an open breaker (open)

- **Found by** a model that tested [the fix for slow sensors](slow-sensors-hide-alarms.md).
- **Symptom.** A unit's six sensors are delayed by 2 s, and are either isolated from its controllers or have clocks that lead by 2 s. After a load rejection, `breaker_open`
  is missing for 2 s, while the unit's `stale` and `alarms_stale` are false. With the cut, `node_dead` and `bridge_holding` are active; with the clock error, no alarm is.
  With the delay alone, both flags are true.
- **Cause**, by reading. With the cut, the controllers declare the sensors dead, and `PlantModel::is_node_hidden` accepts that although their late statuses still arrive.
  With the clock error, a late status carries the current cycle, so the gateway computes no delay.
- **Fix.** None was attempted, because the code was frozen for the release. For the cut, a node whose statuses still arrive should count as hidden despite `node_dead`.
  The clock error needs a round-trip measurement, because a one-way timestamp cannot separate it from the delay.
- **Test.** `test_trip_is_alarmed_or_stale_while_slow_sensors_have_a_second_fault`, expected to fail in both cases.
