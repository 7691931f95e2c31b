# Tracing late control messages

## Problem

With FIFO queues and a 300 Mbit/s trunk, the report said that a sample took 7,068 µs, and named no port. Only the checker
knows which message is the worst that was owed, and it runs after the LANs have forgotten that message.

## Options

| Option | Outcome |
|---|---|
| Repeat the run with one message traced | Exact and free, but doubles the wait for a failing run, and a running plant cannot do it. Not built |
| A path record in every frame | Work on each of 6,400 transmissions a cycle, and multicast branches share their frame. Not built |
| Events from the slow path only, joined between cycles | Chosen |

A control frame leaves an event when it waits 20 µs, is dropped or corrupted, or arrives late. The fast path already
compared each hop's residence and each latency with a limit, so it only got lower limits. The tracer keeps the worst message
of each flow, and the report takes the worst one that the checker confirms. Start-up messages are ranked separately, because
they are not owed and could hide those that are.

## Cost

Instructions by cachegrind: reference plant, `--runtime inprocess --jobs 1`, 150 ms with the dump and a 10 ms outage of one trunk.

| | Before | After |
|---|---|---|
| Functions of the LANs and the tracer | 531.5 million | 536.0 million (+0.85%) |
| As a part of the run's 2,660 million | | +0.17% |

Background frames note their class for the frame that waits behind them, and a cut link leaves one event for each frame.
