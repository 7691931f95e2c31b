# A campaign reported a missing operating point as a crash

- **Found by** a model that tested the core: about 1 seed in 150 of a plant near full gate.
- **Cause.** Only the first 32 schedules are validated, and any later error ended the run's process.
- **Fix.** Such a run fails with the cause `no_operating_point`.
- **Cost.** None.
- **Test.** `fixed/test_campaign_reports_invalid_seed_as_crash.py`.
