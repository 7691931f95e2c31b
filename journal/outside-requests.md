# How outside requests enter a deterministic plant

**Problem.** HTTP and Modbus servers must live and die with a gateway process, yet a run must replay with the same
digest. A request that went straight from the socket into the gateway's step would be in no replay file.

**Design.** The server thread sends the request to the simulator over a Unix socket. The simulator injects it as an
ordinary event, and the gateway's step passes the reply back through a lock-free queue. The detour costs the wait for
the simulator's next callback.

Reference plant, 600 requests at 200 per plant second during the dump, a gateway and a controller killed:

| Callback interval | In the history: median, p99 | From the socket: median, p99, maximum |
|---|---|---|
| 16 cycles, the simulator's default (1 run) | 7.1, 8.1 ms | 17, 25, 25 ms |
| 1 cycle (3 runs) | 7.1, 8.1 ms | 9, 10, 10 to 11 ms |

The history alone hides the wait, so each response reports `latency_ms` too. A running plant uses 1 cycle. What that
costs in simulation speed was not measured: the host's load average was 60 to 100 on 32 cores.

## Failures

- **False `unknown` results.** With 32 unthrottled clients, 440 of 112,068 requests got status 504, but the retained
  history had only the 20 unknown results of the run's end. Asio's `async_wait` can complete with nothing to read, and
  that was taken for a missing reply. No functional test had shown it; `test_concurrent_requests_are_all_acknowledged`
  now does. After the fix 1 of 112,270 remained. The suspected cause, not proven, is an end of file that overtakes the
  last packet, so the receiver now reads again after one. The next run had none in 191,638, and a later one none in 265,371.
- **Acknowledgements that the history lacked.** A gateway first answered inside its step, to save a cycle. A crash before
  the step's release instant then left the client with `acknowledged` and the checker with `unknown`, so the checker did not
  hold the plant to that reply. With 16 clients and a crash every 40 ms, both of two runs showed it. Replies now leave in
  the next step. Injecting requests one cycle sooner pays for that: unlike a fault, a request cannot affect a step that has
  already run.
- **Invalid clients and the node's CPU.** Two units on one worker at speed 1, with 10,000 to 23,000 invalid, oversized
  or idle connections in 4 s. No cycle was missed in plant time. The p99 lag behind the wall clock, in three alternating
  pairs of runs, is below. The host's load varied, so this shows only that the second row has no visible effect.

  | Server thread runs on | No clients | Invalid clients |
  |---|---|---|
  | Any CPU | 8, 7, 478 ms | 352, 256, 503 ms |
  | Any CPU but its node's | 41, 8, 6 ms | 6, 6, 6 ms |

## Rejected without measurement

- **Listening sockets inherited from the launcher.** The port would never be lost, but clients of a dead gateway would
  wait in the backlog instead of being refused. Ports are reserved through abstract socket names instead.
- **Serving whatever waited in a paused gateway's socket.** It could overwrite a newer setpoint that its client had
  since sent through the other gateway. The kernel's time of last reception gives the request's true age.
- **A Modbus mode register beside one value register.** A write of the value alone would then take its meaning from
  the gateway's possibly stale view of the mode. Each mode has its own address.
