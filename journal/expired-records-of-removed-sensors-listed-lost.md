# Expired records return as Lost after their sensors are removed

- **Found by** a model that tested the fixes of records.
- **Cause.** By reading: an archive that crashed during the record keeps its pending entries, which nothing ends for a removed sensor.
- **Still open.** No fix was tried.
- **Test.** `tests/known_bugs/p3/expired-records-of-removed-sensors-listed-lost` is expected to fail.
