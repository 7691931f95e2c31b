# Duplicates that overload a link

## Problem

A campaign run with 40 units failed `deadline` within the premise, with a worst latency of 586 µs. LAN B had lost a rack,
and `link_noise` on `a.rack1/up` duplicated 91% of its frames. Control frames fill 57% of that link, so the fault offered
it 109% of its rate. Duplicates join the port's own control queue and pass no meter, so the queue grew to 68 KB and held
the originals too. The first guess, that duplicates held the originals in the next switch's shaper, was wrong.

Two events reach 1,409 µs within 20 ms: `link_down` on `b.rack1/up`, and 12 ms of `link_noise` on `a.rack1/up` with
`duplicate_ratio = 1` and `duplicate_delay_us = 4485`.

## Options

| Option | Assessment |
|---|---|
| Let the checker treat the path as broken | It widens an allowance, and the premise says that a slow path works |
| Keep every link below half its rate | Peer states would have to shrink by a fifth, and 50 units would fail again |
| Eliminate duplicates in the switches | It protects the later links, but not the noisy one, and the nodes' own elimination would go untested |
| Drop a control duplicate that would wait over 50 µs at a port | Built and reverted |

With that bound the two runs had worst latencies of 99 and 101 µs, and ratios up to 0.7 were unaffected. But the
independent check rejected it: no real port can know that a frame is a duplicate, so it eased the fault and did not improve
the plant. A scenario would have passed with a fault that was not fully injected.

The second option was then built ([compact-peer-state.md](compact-peer-state.md)). Control frames fill 45.3% of the link,
and the five campaign runs that had failed in this way pass.

## Several noisy links

Duplicates from earlier links of a path add to a port's load, so no frame size is enough for every set of noisy links: with
ratio 1 on all links, samples and witnesses alone offer a rack's link 116%. The generator can draw overlapping noise, so
40,000 schedules with 40 units (seeds 7001 to 7005) were scanned, without running them, for noise on the trunk and the rack
links that offers a rack's link more than its rate.

| Peer state | Schedules with an overload | Of those, during a fault on the other LAN |
|---|---|---|
| 280 bytes | 388 | 188 |
| 156 bytes | 0 | 0 |

Elimination by sequence number in every switch would now hold each port to twice its load. It was not built. A faithful one
also removes the repetitions of `babble`, so that neither fault would reach the policers and nodes that it is meant to test.
A written scenario can therefore still overload the only working LAN; `analyze` gives the ratios at which it does.

## Duplicates of babble

Another run failed `freshness` with one unit: a bridge babbled control frames, its link duplicated 48% of them, and the
other LAN was down. The policer dropped the babble but passed its duplicates, which overflowed the controllers' inboxes.
This was a defect of the emulated switch, because a real policer would drop both.

The first fix charged them to the flow's own bucket. That failed 13 of 290,000 runs: duplicates that arrived after the
babble had ended took the tokens of the healthy node's new frames. A real policer would do that to any duplicate, but in
this model no duplicate takes its flow's tokens. The duplicates of babble now have a policer bucket of their own.
