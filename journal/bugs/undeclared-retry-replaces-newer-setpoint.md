# An undeclared retry replaces a newer setpoint if no node knows its first attempt

**Open,** because no fix is possible for what remains.

- **Found by** models that recorded clients' requests. A gateway is killed before it reads an attempt, a newer setpoint is acknowledged, and the retry without `attempt` replaces it.
- **Argument.** Take the same execution, except that the client sends the request for the first time after the newer setpoint. Every surviving node and disk gets the same bytes at the same instants, so the plant gives the same answer in both.
  In the second it must acknowledge: the request is valid, and its gateway reaches a quorum. The same holds if the first gateway reaches nobody, or if every disk with the record is lost.
  A finite log must also forget an id in the end, and then receives the same as for a new one.
- **Options that were not built.** Expiring every unknown id after a gateway's crash refuses all new undeclared requests from the next setpoint on, and for as long as a retry may come. Requiring `attempt` breaks the clients of earlier releases.
  A listener that outlives its gateway saves only connections that were not yet accepted, and nothing in a power loss.
- **Fixed** are the cases in which a live node had seen the attempt: [a record that was too new](follower-records-stalled-attempt-too-late.md), and [a notice to the wrong host](host-sends-abandoned-notice-to-itself.md).
  The console and `peerex setpoint` declare their retries, and an id that a gateway generates always counts as declared.
- **Test,** expected to fail: `test_undeclared_retry_replaces_newer_setpoint.py` in `tests/known_bugs`.
