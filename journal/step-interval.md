# An observer whose steps are not a cycle apart

Two campaign runs had false deaths at a gateway. In both, the observer counted steps as if they were cycles of
uninterrupted listening.

## A clock step of less than a cycle

In run 4068 of seed 9103 the gateway's clock stepped back by 466 µs between its last answerable probe, which a partition
dropped, and the declaration. The declaration came 2.3 ms after the partition had ended; a round trip is 2 ms.

The sweep has 2,000 one-unit trials over 12 pairs of observer and subject. Each puts the start or end of a clock error
within 4 ms of the declaration, finds the declaration's time under a permanent partition, and then ends the partition
2.001, 2.03, 2.2 and 2.6 ms before that time.

| Clock error | Trials | With a false death, before | After |
|---|---|---|---|
| Offset within 1.5 ms | 810 | 37 | 0 |
| Offset within 100 s | 416 | 1 | 0 |
| Drift of 50 to 100,000 ppm | 394 | 16 | 0 |
| Both a small offset and drift | 380 | 17 | 0 |

So drift alone has the same effect, which no campaign had shown. Every trial still declares the partitioned subject.

A node steps on its own clock, so its local time shows neither fault. The other options were rejected on paper:

| Option | Problem |
|---|---|
| More probes before the declaration | The clock can step during whichever round trip is last |
| Several probes in each cycle | At the worst phase a round trip takes 1.9 cycles plus two transits, so they would have to be under 100 µs apart |
| Receive timestamps, to see the neighbours' phase move | Every frame pays for them, and queueing jitter hides the steps of 30 µs that matter |
| Measure the step interval with a second time base | Chosen: one comparison in each step |

This adds a hardware assumption: a counter that clock synchronisation neither steps nor slews, like
`CLOCK_MONOTONIC_RAW` beside a network interface's PTP clock. A fault that makes both drift together is not modelled, and
would bring back the drift row. The node gets only the interval. It replaces the test for
non-consecutive cycle numbers.

## A pause, and replies meant for others

Run 1478 of seed 3003 has 40 units and did not shrink. The first guess, overload by duplicates, was wrong. A trace of the
gateway's probes showed two defects, and the false death needed both:

- The sensor returned 23 cycles before the gateway was paused for 81. The status of 720 nodes fills a receive queue in
  about 36 cycles, and the gateway heard nothing of the sensor. Its lease ran out 30 cycles after the pause, before the
  sensor's next status. An irregular step now grants a third of a lease.
- The gateway could not send, which should have deferred the declaration. But a node that it had just probed
  multicast a reply to other nodes, and the gateway took that as the answer. A reply now names the nodes that it answers.

Counting only unicast replies would need no new field, but six sensors that suspect one archive probe the same node in the
same step and get a multicast. An exact list would add 91 bytes to a reply, so it is 64 bits in a field that replies did
not use. Nodes whose numbers differ by a multiple of 64 can still confirm each other's probes.

A scenario with four events reproduces the case. Of 200 variations of its times and seed, 38 had false deaths before, and none after.

## Dead nodes also show a recovery

Two of 3,000 runs with 40 units had a false death 2 ms after a trunk returned, while the replies to probes queued. Returning
suspects already deferred a declaration, but here the other nodes had been declared dead. They now defer it too. Of 60
variations of the outage's length, 9 failed before and none after.

One of 9,000 further runs still failed, after heavy loss on the other LAN. Two events reproduce that in 53 of 240 variations.
The first guess, that a returning path must count too, changed none of them: the loss had already deferred the death by the
whole lease that is allowed. That limit exists so that one flapping node cannot hide a death, so it no longer applies when two
nodes or paths return in one step. With a hall switch's reboot as well, 66 of 480 variations failed before, and none after.
