# A cut-off gateway's notices overflowed its peer

- **Found by** a model that tested joint control: 24 `unknown` requests for 20 units sent 480 notices, and retries then replaced a newer target.
- **Cause.** Each unit's part sent its own notice, and the peer dropped those beyond its limit of 256.
- **Fix.** A station request sends one notice. A peer also [records a notice beyond its limit](overloaded-attempt-is-not-recorded.md).
- **Cost.** None.
- **Test.** `test_peer_records_a_burst_of_unknown_requests_in_every_unit`. It fails on release 0.4.0 only when enough notices coincide.
