# `replay.toml` has another digest if a client repeats a `request_id` of the scenario

**Priority:** 3. **Kind:** wrong answer.
**Promise:** RUN-10: `run DIR/replay.toml` repeats every outside request and fault with the same digest.
**Trigger:** `up SCENARIO` with a `setpoint` event that has a `request_id`, and `peerex setpoint --request-id` with the same id.
**Expected:** the same digest, as with another id (`--control`).
**Observed:** the digests differ, from the scenario's own request on, which precedes the client's. `compare --exit-code` exits
with 1. 3 of 3, and in 6 of about 35 runs of a random test with such ids.
**Cause (by reading):** the scenario's event has the default `retries = "listed"`, which means "another event has this id".
The run resolves it at its start, when none has. `format_event` (src/config/event_file.cpp) leaves it unresolved in
replay.toml, where the client's appended event has the id too, so the replay sends a request that may be retried.

**Found by** a model that tested the running system. **State:** open; no fix has been tried.
**Test:** `tests/known_bugs/p3/replay-differs-if-client-reuses-scenario-id/reproduce.py`, expected to fail.
