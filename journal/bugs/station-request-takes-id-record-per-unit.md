# A station request takes one record of the log of ids for each unit

**Open.** No fix was tried.

- **Found by** a model that counted the records. With 40 units the log holds 45,875 station requests: 12.7 hours at one a second. No reverted setpoint was shown.
- **Cause.** Each unit's part is a request of its own, and a record has that unit's version.
- **Possible fix.** One record for the id, with the highest version of all units. That changes the log's keys, which the checker and earlier stores share.
- **Test,** expected to fail: `test_station_request_takes_id_record_per_unit.py` in `tests/known_bugs`.
