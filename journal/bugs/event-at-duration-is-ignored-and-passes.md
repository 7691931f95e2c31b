# An event at `duration_ms` never happened, and the run passed

- **Found by** a model tester (area: the core): a bolted fault at 1,000 ms in a run of the default 1,000 ms gave `pass` and no event row.
- **Cause.** The guard refused only later events, but a run covers the time before `duration_ms`.
- **Fix.** The scenario of a new run is refused with such an event or reclosing, and loses a repetition at that instant. Stored runs are read as before, because their history identifies events by index.
- **Cost.** `peerex run` refuses an earlier `replay.toml` that lists such an event, until the event is deleted from it.
- **Test.** `tests/system/test_event_at_end.py`.
