# Discovery and liveliness

Counts marked "measured" are from the tests in `tests/pubsub/`, whose network delivers in the next cycle. The options
that lost were rejected on paper.

## Which incarnation is newer

Incarnations are random, and the network can deliver an old incarnation's announcement after the new one's.

| Option | Problem |
|---|---|
| The last announcement wins | One delayed frame unmatches a driving controller. |
| Remember retired incarnations | The list is bounded, and a restarted observer has none. |
| Compare timestamps | A node that restarts with its clock behind is never matched. |
| Wait for the old lease to expire | A restart inside the lease becomes a death, and takes 175 cycles at a gateway. |
| Always ask the node to name the old incarnation | Needs no clock, but a restarted gateway would get 720 queries. |
| Timestamps where they are plausible, otherwise ask | Chosen. Measured: matched within 4 cycles, and within 6 with a clock error of 100 s either way. |

## Replies

If every unmatched sender got a unicast reply, a simultaneous boot with plant scope would send about 523,000 frames.
A join therefore says how long its sender has been listening, and a node whose own multicast falls in that time, or is
still pending, does not reply. Measured with the default scope: exactly one delivery for each ordered pair and LAN,
`2 * (450 * units + 12)`, at 1, 10 and 40 units.

The plant-wide flow first included the sender's neighbours, who had already had its join and answered again. A LAN's
return then gave 550,440 processed announcements; without them it gives 535,320. The minimum is 724 * 723 = 523,452.

## When a LAN has come back

"Any frame on it" is wrong. Behind a failed trunk the 560 field nodes still reach each other, so one announcement would
make them all announce, find the LAN down again, and repeat. Only a supervised neighbour's frame counts. In the same way
a LAN is down only when each neighbour's own lease has expired on it: with the shortest lease alone, a controller that
hears only 50-cycle heartbeats on a LAN would rejoin it at every heartbeat.

## Leases

A plain lease declares a reachable node dead whenever a partition heals between the last lost heartbeat and the expiry.
With a period of 50 cycles and a lease of 175, that window is 25 cycles. Heartbeats in every cycle would close it, but
would add 200 copies to a unit's 144 in each cycle; at 50 cycles they and the status add 2.8% (measured: 32,720 on
1,175,040). So the last 8 cycles of a lease are spent probing. Measured over outages of 1 to 233 cycles, in each
direction and for each role: no declaration later than 2 cycles after the outage. No protocol removes the last round trip.

"Everyone is silent, so I am isolated" conflicts with declaring the last controller dead, because a bridge hears only
controllers. A silent observer therefore also probes the gateways and archives. That takes up to 4 more cycles, which is
why the control lease is 14 cycles and not the 16 first planned.

## Two defects that the campaign found

- A dead controller was declared after 23 cycles. Frames dropped before the match came back as duplicates 50 ms later,
  counted as first copies and renewed its lease. Only a stream's newest frame renews it now.
- A sensor declared an archive dead just after a rack switch returned. The replies to its probes queued behind those to
  40 joins, at 4 a cycle. Probes now go first, and more than 8 are answered by one multicast.

## The same defect again

Run 5651 of the campaign with seed 404 declared an archive dead after a partition had ended. The fix above had left a gap:
5 to 8 probes took two steps to answer, and because each new probe went to the front of the queue, the next step's probes
overtook the rest. The archive received 13, 7 and 12 announcements in three steps. A probe from a node whose join was
already queued also kept the join's position.

Probes no longer share the queue. They are answered in the step that receives them, before the node's own probes, and more
than 4 get one multicast. Reading the code showed a third way to delay them: a gateway queries every unmatched sender,
without a limit for the step, which can empty the token bucket. Other unicasts now wait while it is less than half full.

## An observer that cannot probe

The checker allowed 400 cycles for a returned node when the observer's own frames were cut. Most of that was a defect: the
frames of a restarted node did not renew its lease until it was matched, and matching needs a query. They now do, which
leaves the period of the heartbeat and status, 50 cycles, and the transit. To remove that too, the subject would have to
send in every cycle, because nothing tells it that a path has returned; "Leases" has the cost.

## A clock step during the last probe

In run 4540 of seed 1006 the observer's clock stepped between its last probe, which a partition dropped, and the
declaration two steps later. The two steps took 2.5 cycles. Probes now go out in every cycle instead of every second one,
and start again when the observer's cycle numbers are not consecutive. A clock step of less than a cycle is invisible to
the node, and could still add up to a cycle to the last round trip, until [step-interval.md](step-interval.md).

## Assertions behind babble

In run 1492 of seed 1104 a joining controller babbled in the control class, which kept its `liveliness` frames queued until
12 cycles after it had stopped. They then renewed its lease. The age limit for announcements now covers every frame outside
the control streams. By itself it would make the bridges declare a joining controller with a late clock dead, so an old
`liveliness` frame still counts if it is exactly as old as the previous one: a clock error is constant, and a queue's delay is not.

That fix missed the join: three more runs (1294 of seed 1313 is one) matched a new incarnation from a queued announcement, and a
match renewed the lease whatever its age. It no longer does.

## Probes that do not get through

With the checker's allowance cut to 52 cycles, two runs at 40 units had false deaths at a gateway.

- **Run 5870 of seed 1210.** A cut trunk lost a plant-wide round, and every node then queried its missing nodes at 4 a step.
  That is about 430 kB a cycle for links that carry 125, and the gateway got no reply to 8 probes of a healthy bridge. A node now
  sends 4 such queries in the time of a round, so the slots spread them. Measured: a wholly lost round is repaired in 643 cycles,
  with under 62.5 kB in any cycle.
- **Run 497 of seed 1208.** The gateway's own babble had blocked its probes until 3 cycles before the declaration. Hearing other
  nodes proves only one direction, so a long lease now also needs a recent reply to a probe of another node.

| Rejected | Why |
|---|---|
| A topic for probes in the status class | It would not help against the babble, and adds 724 flows |
| Repeat the multicast join if many nodes are missing | One unit that is switched off would cause plant-wide rounds for ever |

The same arithmetic predicted congestion from the replies to a restart of 80 controllers, and 2 of 5 scenarios written for
it had false deaths. More than 24 replies to other units are now one multicast. At first that raised a LAN's return from at
most 549,625 announcements to 643,104 (700,560 with a limit of 8), and exempting the first slots only gave 617,184. The
cause was elsewhere: the sensors notice the return last, had queued replies by then, and still sent them after their own join.
A multicast now empties the queue.

Afterwards 300 random 40-unit scenarios that end an outage near the end of a lease, during restarts and switch reboots, had no
false death. With `timing.cycle_us = 500` similar scenarios still have some: each direction of a probe waits 350 µs for the
poll of the low-priority queues, so no round trip fits in 2 cycles at every phase. That is not fixed.

## An observer with an early clock

In seed 33004, run 16399, a bridge whose clock was 25 s early declared a controller dead that had restarted behind a cut. Every frame looked too
old to renew a lease. Matched control frames were exempt, but those of a new incarnation and its announcement were not.

Accepting a frame of the same age as the one before needs two frames, which can take longer than a probe's round trip. Accepting every
reply to a probe would bring back `queued_announcement_of_a_dead_controller.toml`. A frame's age is now also compared with the other nodes'
control frames of the same step, which costs nothing unless it looks too old.
