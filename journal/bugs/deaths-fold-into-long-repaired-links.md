# Deaths were counted for links that had been repaired long before

- **Found by** a model that tested the alarm marks. Both trunks were repaired while no gateway ran. After a later power loss of a unit, 14 of its 18 deaths had no row and no mark.
- **Cause.** A gateway that loses power ends its `link_down` without a row, and the last raise of a link explained every later alarm across it.
- **Fix.** A row explains a later alarm only while a gateway that raised it is known to have it: until that incarnation's last entry, or until now if it is still active there.
- **Cost.** If both gateways restart while a link is down, the alarms between their last entries and the restart get rows and marks of their own.
- **Test.** `AlarmRowsTest.LinkExplainsLaterAlarmsOnlyWhileAGatewayThatNamedItRuns`.
