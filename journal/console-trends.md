# Where the console's trends are kept

## Problem

The console drew its charts from its own polls, every 400 ms of wall time, and only for the network while that page was
open. With FIFO queues at 300 Mbit/s, a short circuit injected from the Faults page caused a latency of 7,070 µs, and the
chart joined the polls before and after it with a smooth line near 90 µs. With both trunks cut it read "≤ 48 µs".

## Options

| Where | Sees | Survives | Verdict |
|---|---|---|---|
| Browser, as before | One value in 400 ms | Nothing | Wrong answers |
| Gateway, from status frames | One cycle in 50, so a 20 ms short circuit is missed three times in five | Not a gateway crash; the two gateways differ | Extremes in every status would add steady traffic to the main job |
| Gateway, from the history files | Every cycle | Retention deletes it; blocks are written late | Not tried |
| Simulator, in shared memory | Every cycle | The run | Not tried: needs a protocol against torn reads, and a second channel |
| Simulator, through the control socket | Every cycle | The run | Chosen |

The price is that a trend has the machine's true values, like an independent recorder, and not what the controllers
measured. A reply takes the simulator's thread, so each is formatted once for each telemetry interval, without a JSON
tree. Outside `peerex up` the observers are empty, and cost one branch for each unit and cycle.

Rings of fixed length alone would let a breach scroll away. The window `run` doubles its interval instead: minima and
maxima merge exactly, so the worst value of a day-long run is still on the chart.

## Wrong guesses

- "48 µs with both trunks cut is a stale counter." It is true: the controllers' peer states, 12 of a unit's 68
  deliveries in a cycle, never leave the control room. A LAN now has a latency only in cycles in which it delivers a
  sample or a command, or something late, and the page shows the share that is lost beside it.
- "A gap in the line is enough." A 400 ms outage is no gap once an interval is 800 ms. The trend therefore also has the
  losses, and the chart shades them.
- "Store the power factor's extremes." Its sign flips at unity, so noise would span -1 to 1. The trend has its angle.
- A linear latency axis: at a peak of 41,790 µs the 400 µs deadline lay on the axis.
