# A replayed window listed an acknowledged setpoint as `unknown`

- **Found by** a model that compared replayed windows with their runs.
- **Cause.** The table took the window's end for the run's, although the replay computes 50 ms more.
- **Fix.** It reads those replies. An attempt that has none by then has the reason `end_of_replay`, not `no_reply`.
- **Cost.** None.
- **Test.** `test_replay_window_shows_acknowledged_setpoint_as_unknown.py` in `tests/known_bugs/fixed`.
