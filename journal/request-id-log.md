# The gateways' log of request ids

## Problem

Three open bugs had one cause: a unit that has no binding of an id took an undeclared attempt for a new request, and so let an old
request replace a newer setpoint.

| Journal file | Why the binding was missing |
|---|---|
| `evicted-request-id-reverts-setpoint.md` | 16,384 other ids had evicted it |
| `retry-of-unknown-replaces-newer-setpoint.md` | The first attempt had reached no controller |
| `evicted-id-false-fail-remains-on-several-hosts.md` | The checker had to guess when an eviction had allowed a second version |

The rules so far were a table of 16,384 `unknown` ids in one gateway's memory, a grace period of 1 s, a dated version in each status, a
quorum read and a test for `setpoint_required` in the front end, and a partition of each id's attempts in the checker. Each had an expected-failure test or a hole.

## Options

Only the chosen one was built. The other numbers are computed.

| Option | Result |
|---|---|
| One consensus register for each unit; each write a compare-and-set on (generation, counter); ids as a cache of replies | A compare-and-set needs the expected value from the client. An undeclared retry carries none, so the gateway would read one and the retry would win as before. A cache that is evicted is the first bug again. It fixes neither without a further memory of ids, and it loses setpoints that are kept today; see `version-time-base.md` |
| 2²¹ bindings in each controller | 128 MiB of disk for each of 160 controllers. A boot copies 10 bindings in a cycle, so 210 s. It does nothing for an attempt that reached no controller |
| The evicted keys in each controller, as a list or a filter | Up to 5 GB in the plant, a second catch-up protocol, and again nothing for the second bug. A filter also rejects new ids at random, which no checker can excuse |
| **One log of all ids in each gateway, copied between the two** | 64 MiB of disk and 72 MiB of memory in each gateway when it is full. It fixes both, and the controllers, their stores and the models do not change |

The price is that an evicted id has two copies, not four. An id that no reachable gateway has counts as new once it is evicted, as every id did before.

## Decisions within it

- **An `unknown` record holds a version, not a time of the own uptime.** It is the version that the gateway would have assigned 16 cycles before its answer, or the
  highest that it knows. That needs no status from the unit, means the same at the peer and after a restart, and replaced the dated versions.
- **No grace period.** An undeclared failover on a busy unit is now `request_id_expired` if another setpoint came between the `unknown` and the retry.
  Acknowledging it with an old version was considered. That is linearizable, but reports success for a value that was never applied.
  In the audit's workload, whose clients never declare a retry, 51 of 1,461 attempts expired. Its checker first called them breaches: a paused gateway had answered the first attempts
  outside its steps, and `export` omitted the records of those. It now lists them.
- **Recording on arrival** would also cover a gateway that dies before it answers. But then two concurrent attempts, or a failover after a crash, could expire each other on a busy unit without
  any `unknown`, and no guarantee would result, because a gateway can die before it reads the request.
- **The clients' network carries the notice too.** With both LANs cut, nothing that the isolated gateway does on them can help, and a refusal would be false if an earlier attempt went
  through the peer. But a client that reaches both gateways shows that another network connects them. The peer takes the notice like any client's request, so a replay repeats it.
- **Lookups, not a wait for the copy.** A frame holds 6 records, so a full log takes minutes. A gateway with an empty disk would answer nothing for that long.
- **Sequences.** Two plain ring buffers that copy each other do not converge: each copy of an old record evicts the next one that the peer is about to send. A full log now takes only a
  record that is newer than the one that it replaces.
- **One write at a time.** Plant time must not wait for a stalled real disk (`setpoint-waits-for-other-gateways-disk.md`). The storage queue can merge a write only while it is the last one,
  so the log and the version store take turns, and the log writes whole blocks.

## What remains, and why no design removes it

Take two executions. In the first, a client sends request X to gateway1, which loses power before it reads it. Setpoint Y is acknowledged. The client sends X again to gateway2, undeclared.
In the second, gateway1 loses power at the same instant, Y is acknowledged, and the client then sends X for the first time. Every node that survives has received the same bytes at the
same instants. In the second execution X must be acknowledged and applied, so it is in the first. The same holds if gateway1 answers `unknown` while no network connects it to any other node until the retry.
Only the client knows, and it can say so with `"attempt": "retry"`.

`evicted-request-id-reverts-setpoint.md` shows why any bounded memory must forget ids in the end.

The log's writes share the open case of `replay-differs-after-slow-version-store-failure.md`.

## Tests

`tests/control_protocol/unknown_request_test.cpp`, `tests/nodes/gateway/request_id_log_test.cpp`, and `tests/system/test_expired_request_ids.py`, whose stores release 0.3.0 wrote.
