# One request through both gateways

Two overlapping attempts of a request can both find it in no table, and each assigns a version. The checker reported
the unacknowledged, higher one as `unrequested_setpoint`. The first guess was that the checker was too strict, since the
value had been requested. That was wrong. Let gateway 1 write a and b, let gateway 2 write a one cycle later, and let one
controller miss gateway 1 and be unheard for a while. It alone accepts the second version, which spreads once it is heard.

A sweep of 180 such schedules varied the delay of the second attempt, the start and length of the isolation, and whether
gateway 2 was deaf.

| Design | Schedules that ended with a | Remaining defect |
|---|---|---|
| A controller keeps the version that arrives first | 60; in 48, b had the higher acknowledged version | |
| Apply a write only while a peer's table is equal, and rejoin after 3 unheard cycles instead of 50 | 0 | One controller still drove with the second version for 1 to 3 cycles, in 3 of 7 campaign scenarios |
| **Answers report the other gateway's poll, and a contended write is applied only from three tables** | 0 | None in the 7 scenarios |

Two read quorums share two controllers, so the later reader, which has the higher version, knows of the earlier one.
Only overlapping attempts and retries pay the additional cycle.

Not built: reserving every version before it is applied would add a round trip of 2 cycles to a p99 of 8.1 ms. A lock
on the request id would make a retry wait 50 cycles for a crashed gateway, and needs a rule for a split of two and two.

`spec/register.pml` finds the defect with `BREAK_NO_POLL_REPORT`. Its first counterexample with the rule in place was an
omission of the model: a gateway gave two requests one version, which `last_version_` prevents.
