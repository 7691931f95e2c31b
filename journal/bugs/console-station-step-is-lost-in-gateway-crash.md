# The console's step of the station's target was lost in a gateway's crash

- **Found by** a model that tested the console: the retry through the other gateway was always `request_id_expired`.
- **Cause and fix.** The console's id for the station [named no version](generated-station-id-is-no-declared-retry.md). It now names `station.version` of the status.
- **Cost.** None.
- **Test.** `tests/known_bugs/fixed/test_console_station_step_is_lost_in_gateway_crash.py`.
