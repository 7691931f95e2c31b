# A second reading of changed tests and allowances

When the envelope and the bindings were built, tests and allowances changed with them. Someone who had written neither asked of
each change whether it lost strictness, and whether there was a physical reason.

| Change | Finding | Result |
|---|---|---|
| The envelope gained 0.1 (*W* + *N*) | *W* is right: a loop with finite damping overshoots. But *N* let a unit at rest leave 1% when a neighbour stepped, which the step limiter exists to prevent, and the test of that had been reduced to a measurement | *N* counts only up to 2 *W*, and the test requires `fail` again. Dropping *N* altogether was tried first: 1 of 9,280 runs of 20 s failed, where a unit's own undershoot and its neighbour's ramp added up to 1.4% |
| `has_passed()` accepted `undecided` | No run was judged less strictly than before, when such runs passed. But no test could require `pass` | It means `pass`. The 15 assertions whose runs end in a swing or a record use `has_no_breach()` |
| `is_safe()` accepted `undecided` | It already accepted `outside` | Kept |
| The cascade tests' grid fault went from 100 to 10 ms | The tests of lost hosts need a short run that passes, and 10 ms still moves all three stations. But nothing compared the runtimes in a large swing | A test with 100 ms compares their digests, and requires `pass` after 8 s |
| The campaign test required 84 recovered runs of 96 | Any 12 could have failed to recover | All 84 with a healthy plant must |
| `PeerLoss` accepted `outside` | Right for a unit on a limiter, but any clause was accepted in any condition | Only `limited`, and only where a limiter is expected |
| Three disks lost together, and the fourth controller paused until 5 ms before the retry: `outside`, not `fail` | A copy takes longer than 5 ms, and the three must not wait for a controller that may be dead. But the checker excused the lost id for ever, although the controllers do copy it later | Kept for 5 ms. After twice the time of a copy it is a safety breach again, with tests of the checker and the plant |
| The same with a fourth controller that hears no peer: cases removed | Tables were pushed and bindings are fetched, so a deaf controller cannot send them. This is a real loss, three disks beyond the promise of one at a time | Accepted, and stated in the protocol's limits. The removed times of the first attempt are tested again with a fourth that hears |
| An id for which no binding was chosen may count as new | Only a chosen binding is written, so no client or controller can have seen its version. Remembering every unchosen one would need all four controllers | Accepted |

The second checker had not followed two changes of the manual: the overshoot, and towards what *lo* and *hi* relax. It has now. It
does not know the exceptions for a full trigger table, late peers, or the time to finish a ramp, so there it is stricter.
