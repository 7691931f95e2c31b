# While the simulator's host is frozen or lost, valid requests get HTTP 400 and exit status 2

**Priority:** 3. **Kind:** wrong answer.
**Promise:** VER-1, HOST-16: exit status 2 means bad input. HTTP 400 tells a client not to repeat the request.
**Trigger:** one ordinary fault. On five hosts, the simulator's host gets SIGSTOP. On rack2, a client asks for a trend and an
operator runs `peerex fault trigger_record u01`.
**Expected:** a 5xx status and exit status 3. The trigger's result is unknown, and a repetition after the takeover would succeed.
**Observed:** HTTP 400 and exit status 2, with "the simulator on host control did not reply". `POST /api/v1/faults` gets 400 too.
3 of 3. With an archive's host frozen instead, both succeed (2 of 2).
**Cause:** `ControlRelay::serve_connection` (src/operator/distributed/control_relay.cpp:89) sends every exception as `{"error": ...}`,
and `parse_simulator_reply` (src/operator/plant/control_socket.cpp:65) turns every such reply into an `InputError`.
**Same mistake elsewhere:** by reading, "no host simulates the plant now", "the run has ended", "the simulator is overloaded", and on
one host "the trigger was accepted but is not durable", which reports a trigger that has happened as bad input.

**Found by** a model that tested the running system. **State:** open; no fix has been tried.
**Test:** `tests/known_bugs/p3/simulator-outage-reported-as-bad-request/reproduce.py`, expected to fail.
