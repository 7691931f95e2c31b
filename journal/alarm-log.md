# The alarm log

## Problem

A gateway's front end compared the nodes' status frames every 50 ms of wall time. Three crashes 12 ms apart got one time
stamp, half of ten 30 ms pauses were missed, a status listed at most 28 alarms, and a restart emptied the log. No alarm
was electrical. The mission has 43,272 alarm changes, of which 42,200 are `path_down` in six floods.

## Options

These were weighed on paper; only the last was built.

| Transport | Why not, or why |
|---|---|
| Events inside the status frame | 7 events a frame and one frame in 8 cycles: an archive's 240 path alarms take 280 ms. They would share a bucket with the frames that renew leases |
| Acknowledged events | Each node needs state and a timeout for each gateway, and a gateway with an empty disk gets nothing again |
| The discovery class | Probes and their replies would queue behind a flood |
| Send once in the record class; the status has the count; the gateway requests gaps | No state about gateways, no timeout and no steady traffic. Chosen |

Frames stay at 224 bytes. Full frames would have put a 12 µs frame ahead of control on ports that never carried one.

The log is the newest N of a set, in a total order. Keeping the last N arrivals instead would differ between gateways,
and each would hand the other its evicted entries again.

Rows merge reports, and keep no state of conditions. Clearing a condition when its last live observer clears it needs to
know who is alive, and with both trunks cut every node is dead for somebody.

## Wrong guesses

- "A link is down if nine tenths of its paths are." The first mission blamed both archives' links for each trunk cut: 240
  of an archive's 243 paths cross the trunk. A node's own link now needs all of them.
- A bucket of 4 frames a cycle. In the first mission gateway2 cleared `link_down` of `gateway1/b` at 7,953 ms instead of
  3,213. The copy of the log could take every token, ahead of the gateway's own events. The bucket now has 8, of which
  the copy and the requests can take 6.
- Silence on both LANs as evidence for any switch's link: a pause of every `c4` would blame `rack4/up`. It counts only
  for trunks.

## Staleness

A stopped gateway's servers can answer a queued request before its next step. A wall-clock timeout cannot tell that
from a slow host, on which the values are current in plant time. SIGCONT can: the step thread blocks it, so its
handler runs on the servers' thread before that serves anything.

A gateway that is cut off from one unit only learns of a newer setpoint from the other gateway; see
[the trial](operator-trial.md#staleness).

## Cost

The mission, `inprocess` with one job, user CPU seconds in three simultaneous pairs on a host with a load of about 60:
14.3, 18.4 and 14.3 before; 13.8, 13.9 and 16.0 after. The difference is within the noise. Nodes no longer send a status
after each alarm change, which offsets some of the new frames. `lockstep` was not measured.
