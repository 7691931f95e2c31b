# A study refused an event that `--set` had moved into a longer run

- **Found by** a model that tested studies.
- **Cause.** A short case replaced the user's `duration_ms`, against which events are validated.
- **Fix.** It follows the user's, and an event may lie within any duration that is given. If cases run long enough to have events that the user's duration cut off, the study warns.
- **Cost.** A case's command can have `--set duration_ms` twice.
- **Test.** `fixed/test_study_refuses_event_moved_with_set.py`.
