# The console's latency chart omitted the first copy

- **Found by** a model that cut a ring. The chart fell from 542 to 416 µs, while the latency that the deadline judges rose from 285 to 416 µs.
- **Cause.** It drew only the worst latency of each LAN. On a ring each direction is the long one for some receiver, so the first copy is faster than both.
- **Fix.** The first copy is a series of its own.
- **Cost.** None.
- **Test.** `test_latency_chart_of_a_ring_has_the_first_copy`.
