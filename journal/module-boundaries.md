# Module boundaries and the node interface

The interfaces were fixed before any module was written, so that the modules could be built side by side. Four choices
shape everything else. The figures here are estimates made beforehand, except where they say "measured".

## One step per cycle

A node has one entry point, `Node::step`, called once per cycle with all its frames. Measured with 720 empty processes
on 30 pinned cores: 1.70x real time over UDP with one barrier a cycle and 1.65x with four; 3.67x and 2.72x with futexes.
A second activation per cycle would therefore put UDP below real time before any work is done. (The same benchmark gave
0.3x to 0.65x while a package installation ran beside it: pinned spin barriers collapse under foreign load.)

## Where the lookahead comes from

| Option | Windows per cycle | Why it lost or won |
|---|---|---|
| Execution time only (50 µs) | 20 | Barriers would dominate. |
| A controller latches as soon as its expected inputs are in | about 3 | One dead sensor brings back the 50 µs windows, and behaviour depends on arrival times. |
| Fixed latch; low-priority frames are polled 350 µs earlier | about 3 | Chosen. The simulator may run a step early once no control frame of that unit can still arrive, and the result is the same whether it does or not. |

The cost is up to 350 µs more on each hop of a setpoint. The first choice, 400 µs, added a cycle to each gateway round
trip of three units.

## A steady start is a warm-up

The alternative was a constructor for each node and for the participant that fabricates a discovered, driving state.
That is a second start-up path which no real plant takes. Booting 128 cycles before time 0 against frozen machines
costs 1.3% of the mission, and every run then exercises the cold start. Cycles and times are signed as a result.

## Nodes write no evidence about time

A node reports what it decided. The runtime adds true time, sees from the frames whether a command was published, and
measures latency itself, so a broken node cannot make its own verdict.
