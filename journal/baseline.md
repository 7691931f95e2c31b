# Baseline

The baseline is commit b27f1cb480436c4634a9f28fbaa98cea792c123e, the first on which the main job was run end to
end and found complete.

| Check | Result |
|---|---|
| Mission in `lockstep` | Eight passes; 0 missed cycles; 61.6 µs; 0.019% from the twin; 239 records complete, u33.s4's lost |
| FIFO queues, no shaping | `deadline` fails, exit status 1 |
| Digest: `lockstep` on 16 and on 2 cores, `inprocess` on 2 | 5f0cd4b1eb13b62464ad20a20d951bde each time |

One test of that commit fails: it also expects no network bound to be exceeded, and the backlog check then took no
account of frames that a resumed node publishes off its schedule.

## Wall time

The whole `peerex run scenarios/mission.toml` command in `lockstep` over UDP, alternating on one quiet 32-core AMD EPYC
virtual machine:

| Commit | Runs |
|---|---|
| b27f1cb | 27.0, 26.2 and 20.0 s |
| acb931f, with every feature | 10.2, 9.8 and 9.6 s |

The same comparison on another quiet machine, after the later speed work:

| Commit | Runs |
|---|---|
| b27f1cb | 20.4, 18.0 and 16.7 s |
| b0fec5a | 7.5, 7.8 and 7.4 s |

A third machine's host was taking cores away, more so during the later commit's turns. There shared memory showed no gain:

| Commit | UDP | Shared memory | One process | One core |
|---|---|---|---|---|
| 73cae10 | 9.6, 13.0, 11.9 s | 5.9, 8.8, 6.8 s | 3.7, 4.0, 3.8 s | 12.6, 14.2, 13.6 s |
| 9a952fb | 9.2, 10.8, 9.1 s | 6.9, 11.4, 6.5 s | 3.0, 2.9, 3.0 s | 10.4, 10.4, 10.3 s |
