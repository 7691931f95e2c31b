# A slow disk on the executor failed setpoints for a minute

- **Found by** a model that checked clients' records against the promises: with syncs of 4 s on the executor, setpoints timed out for 62 s.
- **Cause.** The executor measured its own speed, and only in every 32nd cycle, so a slower plant was judged later.
- **Fix.** The followers measure it by the wall clock, and take the plant over themselves. The tester's case then served again after 10 to 18 s, in three runs. A plant with racks still has only the limit for a stall.
- **Cost.** None measured.
- **Test.** `ReportsOnlyFourSlowWindowsInARow`, with windows in which the plant does not advance.
