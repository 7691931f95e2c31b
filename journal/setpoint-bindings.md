# One version for each request

The request table let two attempts of one request get two versions, and then repaired that. Each campaign round found
another interleaving, and a reader of the source predicted one more (`retry_replaces_newer_setpoint.toml`). Retries were
also safe only because the simulator told the gateways which ids were new. So the table was replaced by single-decree
Paxos for each id. `request-table-disputes.md`, `concurrent-attempts.md` and `reserved-versions.md` describe what was removed.

## Old and new

| | Request table (f4528c2) | Bindings |
|---|---|---|
| Rules about ids | 14: key in every control frame, digest exchange, catch-up on equal tables, its third-peer wait, plurality, three causes of contention, reservation, poll memory, yielding, unsettled votes, provisional entries, two dispute timeouts | 7: promise, propose the highest, chosen by three, backoff, new epoch at boot, copy from two peers, wait for peers that have caught up |
| Rules whose safety rests on a gateway's clock or the simulator | 3 | 0 |
| Checker's allowances for a second version | 3 | 0 |
| Ids kept for each unit | 160, and 250,000 in the simulator | 16,384 |
| Lines in controller, gateway and messages | 1,078, and 85 for the id log | 1,626, of which Paxos and catch-up are 363 |
| Lines of model | 766 in two files, not tied to the code | 494, replayed on the classes |
| Command, witness and peer state | 48, 40 and 156 bytes | 40, 32 and 140 |
| Syncs for a request, on each controller | 1 | 1 without an id, 2 with one |

The code grew. The rules are fewer, but a table of 16,384 needs an index and records of its own on disk, and the store
now detects damage and foreign files.

Median and p99 in ms of plant time, by the method in `docs/control-protocol.md` (358 requests, one seed):

| `background_poll_us` | Old | New, no id | New, with an id |
|---|---|---|---|
| 350 | 7.3, 8.1 | 7.3, 8.1 | 11.3, 12.1 |
| 1875 | | 13.4, 15.6 | 20.4, 23.6 |
| 2875 | | 17.4, 19.6 | 26.4, 29.6 |

So a request with an id costs one more round trip and one more sync, and misses 25 ms at 2875.

## Options

The budget was 25 ms with a round trip of up to 6 cycles and a sync of 2: three round trips and no more. Only the chosen
option was built; the others were counted or refuted on paper.

| Option | Why it lost or won |
|---|---|
| Synced promises, and each voter confirms its incarnation in a later poll | The starting design. One more sync and at least one more round trip: over 30 ms. |
| No ballots: load-linked and store-conditional on each controller, and the majority of three | A reader can take two old replies and one new, and overwrite a chosen value 2 to 2. |
| Promises in memory, and a boot clears the peers' promises | Ballots are then not ordered across boots. A stale higher ballot on one controller beats a chosen lower one. |
| A fast round, in which the controllers pick the version | Two round trips, but collisions need the classic rounds as well. |
| Promises in memory, and a durable epoch that each boot raises | Chosen. The boot is a prepare for all ids at once. That replaces both the sync of a promise and the confirmation: a source that has served a copy no longer accepts the ballots for which the lost disk voted. |
| Catch-up for each id on demand | Not needed. The two peers that it would ask are the other two members of the gateway's quorum. It would also not restore the copies, so four disks lost in turn would lose every id. The bulk copy does that, in under 2 s for a full table. |
| An append-only log | Each retry raises a ballot and would append, so retries of one id could evict others. Records are overwritten in place. |
| An id that peerex generates carries a cycle, and is `unknown` after eviction | Not built. Such ids count as new after 16,384 others, like a client's. |

A wrong guess: three equal bindings in the replies seemed enough to skip the rounds for a retry. A copied binding is no
vote, though: two copies of a lone low ballot would outnumber a higher one. Only acceptances since the boot count.

A binding can wait unwritten for ever, so a restarted gateway must not give its version to another request. Time ensures
that. If wrong clocks on two controllers have put the versions ahead of time, the gateway's first version skips a random
count below 2^24, which makes a repetition improbable and not impossible.

## Making the search finish

| Model | States |
|---|---|
| Two attempts, one restart, every message an action | 1.06 million |
| And the controllers sorted, and dead variables cleared | 85,000 |
| Two restarts | 4.0 million, later 4.5; unfinished after 100 s without the sorting |
| A power loss of all four, with both queries of a phase as one action | 1.6 million, later 5.5 |
| With the register, every message an action | Unfinished after 150 s |
| Register, power loss and eviction at any time, with a phase's requests as one action | Stopped above 20 million |
| And eviction only below an acknowledged version (kept) | 7.1 million |

The correct model showed no violation in any of these. Its first version of the register was too weak, though: a start by
two controllers passed, because with one fault nobody could lag at an acknowledgement. Now the fourth controller stops
driving there. The replay found one difference in the code: a controller that rejoined with its stored version did not
sync it again before it had an epoch, and so could not confirm it. It found one in the model too, which raised a source to
the querying controller's present epoch instead of the one that it had chosen.

## Stores

A store with limits narrowed around it could be clamped, ignored or refused. Clamping invents a setpoint, and ignoring it
leaves a machine without excitation. `up` refuses, and says how to proceed.

Cutting the old store short left its first slot, which held the plant file's value. The header is now copied to the
other slot after each sync, without a sync of its own, so either copy alone gives the newest setpoint.

## Unanswered queries starved discovery

A controller that had booted queried its peers in every cycle until they answered. On a rack uplink of 33 Mbit/s, which
`analyze` just accepts, control leaves 7.4 Mbit/s, and the queries of three units took 10. They outrank discovery, and an
undiscovered peer does not answer, so two units never started. Silent peers are now queried in one cycle of 5. The period
of 25 that applies after catching up would use most of the time that the checker allows for a copy.
