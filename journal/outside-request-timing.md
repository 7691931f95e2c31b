# Gaining a cycle for outside requests, and replaying later runs

**Problem.** The p99 from the socket equalled its goal of 10 ms. The protocol takes 6 cycles, or 7 with a fence or a shared
sync. The wait for the gateway's step and the release of the reply add one each, so 9 is the floor. The tenth came from
the simulator: its callback could fall just after a gateway's latch instant, and requests also waited through the pacing
sleep and the sync of request ids.

The callback now comes `clock_error_us` before the cycle, after the sleep. Ids are synced at the start of the next
callback, while their requests are still in the quorum read. The three changes were measured together, with
`benchmarks/setpoint_latency.py` on a loaded host.

| | `--jobs` | History p99 | Socket p99, by seed |
|---|---|---|---|
| Before | 4 | 8.1 ms | 10 ms |
| After | 4 | 7.1 ms | 9, 10 ms |
| After | 8 | 7.1 ms | 9, 9, 9, 9 ms |

Writing without the quorum read would save 2 more cycles. It was not built, because no request could then be refused for
lack of a quorum.

**Replay.** A later run of `up` starts from used disks, so its replay differed. Putting only the setpoints into replay.toml
would miss request tables, spools and the archives' repairs. The run now copies the disks, with hard links for complete records.

## Times at commit f4528c2

The background poll was 350 µs, and request ids were not yet bound by Paxos.

The reference plant, with 20 HTTP clients that send 600 requests at 200 per plant second (Zipf exponent 1.1) during the
record dump. `gateway1` and `u01.c1` get SIGKILL after the 100th. The command is
`python3 benchmarks/setpoint_latency.py 1 2 3 4`.

| Plant time, worst of 4 seeds | Median | p99 | Maximum |
|---|---|---|---|
| From the request's event, in `peerex export DIR setpoints` | 6.1 ms | 7.1 ms | 10.1 ms |
| From the gateway's last step before it read the request (`latency_ms`, whole cycles) | 8 ms | 10 ms | 12 ms |

The host was a shared virtual machine with 32 AMD EPYC vCPUs and a load average above 30, on which the plant ran far below
speed 1. A request that the host delays past its gateway's step takes one more cycle.

Each time is that of the attempt that was acknowledged. A request that was in the gateway when it died also loses the
time of that attempt.
