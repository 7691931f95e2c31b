# A study injected its failures after the burst of records

- **Found by** a model tester (area: the core): 268 of 268 cases passed with the moment `dump` at 2,039 ms, while the same trunk failure at 1,010 ms made the bridges miss about 70 cycles in a row.
- **Cause.** The moment was halfway from the trigger to the last outcome. Sensors upload while they capture, so below about 40 units the burst ends long before that.
- **Fix.** The moment is halfway through the shortest burst that the recorder's settings allow, which starts 11 cycles after the trigger. The base case's traffic peak was not used: it can be the burst's last instant, and a cascade's base case exposes only the first station's network. For one unit the measured burst starts 11 cycles after triggers at four different phases, and lasts about 80 ms.
- **Cost.** The moment moves, so the digests of its cases change. No default moment lies in the slow rest of a small plant's upload any more.
- **Test.** `test_dump_moment_is_in_the_burst_of_records`.
