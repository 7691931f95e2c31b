# An audit entry had an old value that a station request had replaced

- **Found by** a model that tested the audit log with an isolated gateway.
- **Cause.** The log followed each unit's setpoint only through that unit's own requests.
- **Fix.** It takes each acknowledged part of a station request from the gateway's step too.
- **Cost.** None.
- **Test.** `test_old_value_is_that_of_a_station_request_which_the_gateway_has_not_seen`.
