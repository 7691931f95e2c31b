# A long run's margin of `records` depends on `--history-mib` (open)

- **Found by** a model that compared runs with a whole and a limited history. 0.4.0 has the bug too.
- **Symptom:** the run with the limited history reports a lower margin, at worst 0.1% instead of 23.6%. No verdict differed in 80 pairs of runs.
- **Cause:** a record's time limit counts the triggers within 30 s on both sides (`kCompetitionNs`), but a periodic check sees only 20 s before its interval (`kLeadInNs`) and nothing after it. `judge_delays` also logs the value of a delay that is still open, and `add_result` keeps that value.
- **Fix:** none was tried, for lack of time.
- **Test:** `tests/known_bugs/deterministic/test_history_limit_changes_record_margin.py`, which is expected to fail.
