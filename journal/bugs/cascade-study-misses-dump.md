# A cascade's study never failed a station in its own dump

- **Found by** a model that tested the core, from an earlier lead.
- **Cause.** The study had one moment `dump` for the whole cascade.
- **Fix.** Each station whose dump contains no such moment adds one. A station without records gets a warning.
- **Cost.** Each further moment adds a third to the cases.
- **Test.** `fixed/test_cascade_study_misses_a_stations_dump.py`.
