# A station's twin has the same grid as its plant

## Problem

The twins of a cascade formed a second cascade. A station's distance from its twin thus mixed its own defects with other stations' faults, and the station could not tell which. Three rules followed from that:
`twin_deviation` was [only `undecided`](cascade-passes-twin-deviation.md) in a cascade; the merged report [reclassified violations](cascade-blames-station-for-remote-faults.md) from the stations' summaries,
in 125 lines with [its own time windows](late-remote-fault-excuses-earlier-own-oscillation.md); and a station's own report stayed wrong.

## Options

| Option | Result |
|---|---|
| Exchange a flag for "beyond the premise" | Not built. The checker derives the premise afterwards, from rejoin times. The simulator would need a second, approximate definition |
| Keep the twins, and exchange a flag for "has left its twin" | Not built. Two noisy stations excuse each other, because each one's distance moves the other |
| Repeat the cascade without the faults | Not built. It needs every host again, and twice the time |
| **Give the twin the other stations' real machines, and exchange that flag** | See below |

The twin is now the experiment "would ideal regulators have this breach in the same grid?", and costs nothing: the grid is solved once instead of twice. A distance from it is the station's own, so
`twin_deviation` is judged in full, and the flag cannot be circular: a station that raises it within its premise fails by itself.

The flag is proportional in that it needs an effect of 0.002 pu on the receiver's source voltage, so it is never set with `grid.shared_ratio = 0`. A tripped unit does not raise it,
or one trip would excuse every other station for ever. It classifies a breach and removes none.

| Run | Before | Now |
|---|---|---|
| Three of four stations force their fields for 600 ms: the fourth's own report | `fail` | `outside` |
| One of two does so, and the other stays within 1% | `undecided` | `pass` |
| Two stations with `noise_rms_pu = 0.02` | `undecided` | `fail`, as one station |
| A weak regulator and a grid step, 24 s after the remote faults | `fail` | `fail` |

**Cost.** A tuning's own breach within 5 s of a remote displacement is `outside`. The digests of cascades change, and the history has format version 4. A stored cascade of version 3
has the old twins, so any distance of over 0.2% from them is `outside` there.
