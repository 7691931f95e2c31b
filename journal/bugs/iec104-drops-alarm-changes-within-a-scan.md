# IEC 104 merged the occurrences of an alarm that fell into one scan

- **Found by** a model that compared a master's events with the alarm log. Of 20 deaths of 17 ms, 70 ms apart, the master got 10 to 12, with wrong durations.
  After a gateway's catch-up, one occurrence could be sent twice.
- **Cause.** A scan compared the state with the last one, and used only the first raise and the last clear of the log in between.
- **Fix.** `AlarmTransitionTracker` makes an interval of each observer's raise and clear, unites them for each point, and sends every edge. It remembers the last
  1,024 occurrences of a point, so that a late observer repeats none. The active alarms still give the final state, because an observer that dies writes no clear.
- **Rejected.** Keeping an alarm on while its observer is not heard: after a unit's power loss, the station's point would hide the other units' occurrences for good.
- **Cost.** A scan takes time in proportion to the active alarms. At most 48 KiB for each point that changes.
- **Tests.** `test_each_occurrence_of_a_chattering_alarm_is_sent_once`, and `PointTableTest` for the orders of arrival.

## A master's value could be two deadbands old

A model found by reading that an interrogation gives a master a value that the deadband ignored. The table now keeps the lowest and the highest value that
any master has. `PointTableTest.InterrogatedValueIsAlsoKeptWithinOneDeadband` shows it.
