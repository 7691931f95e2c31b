# Analysing the classes below control

## Problem

`analyze` bounded only control traffic, which has priority over everything. So it accepted a 240 Mbit/s trunk, on which
control takes 232 and 36 of 40 units never finish discovery, and trunks on which the dump misses its time limit.

## Options

| Option | Lowest accepted trunk, Mbit/s | Outcome |
|---|---|---|
| Network calculus on the token buckets | none | The buckets of the lower classes are ceilings that sum to over 100% of the reference plant's ports |
| Refuse any port that the dump overloads | about 865 (232 + 32 + 600) | Sound, but over twice the true limit |
| Real periodic loads, and a model of an overloaded port | 430 | Chosen |

The true limit, with a cold start, LAN A down and all 240 records: 390 fails and 395 passes. The mission passes at 431.

## Calibration

The property test bisects the rate of some links of a random plant down to what `analyze` just accepts, and runs that.
Plants drawn without the bisection would nearly all be far from any limit.

| Model of an overloaded port | Trunk limit | Failures |
|---|---|---|
| A repeated chunk gets through as often as any other, so the waste is scaled by spare rate / offered rate | about 408 | 22 of 137 |
| Every repetition displaces a new chunk | not measured | 2 of 170 |
| Repetitions fill the queue beyond the windows; the round trip includes the poll | about 423 | 8 of 284 |
| Unbounded if chunks expire; 2% for each multiple of overload; setpoint bursts above the queue size count again | 430 | 1 of the 10 earlier failing or underestimated plants |
| An overloaded link to an archive also carries the repair from the other archive | 430 | 0 of 619 new plants |

The first guess was wrong because a full queue of 256 KiB on a slow link holds each chunk for many retransmission timeouts.
That is congestion collapse, and the estimate must grow with the queue's size. The 2% is fitted, not derived. The repair
traffic is an inference: the plants that were still underestimated had two archives behind slow links.

The start-up estimate is conservative, because it charges the largest status and announcement to each node: with
plant-wide discovery it needs about 326 Mbit/s, and a cold start on both LANs works at 260. The dump decides first, so this
was left.

Congestion control in the archives' credits would remove the collapse, and most of this model with it.
