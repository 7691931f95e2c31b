# `analyze` accepted plants whose dump is late

**Found by** a model that tried the admitted limits.

**Symptom.** Of 600 random plants with the thinnest trunk that `analyze` accepts, most with long records, small queues and distant archives,
77 failed `records`.

**Cause.** An overloaded port drops chunks, and each drop stalls a window for the retransmission timeout. The estimate omitted that the
links' round trip lengthens that timeout.

**Fix.** The estimate divides an overloaded port's rate by the factor by which the timeout grows. Below one cycle of round trip nothing changes.

**Cost.** With distant archives, `analyze` can refuse an overloaded link that would just work.

**Open.** The estimate is still no bound. With the fix, 6 of 521 such plants failed. Four of them had under 2.5 Mbit/s to spare on the
trunk, and the other two, with queues of at most 4 KiB, were 6% and 23% late. Each run gives `fail`. Congestion control was not tried.

**Tests.** In `tests/system/test_network_capacity.py`, `test_late_dump_through_an_overloaded_trunk_to_distant_archives_is_refused` failed
without the fix. The test after it is expected to fail.
