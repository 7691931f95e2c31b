# A write that a cut-off host had answered with `unknown` replaced its client's next setpoint

- **Found by** a model tester of the clients: 10 of 10 tries with a cut of 1.6 s.
- **Cause.** A write supersedes another only if it arrives 250 ms later, because no client gives up sooner. But an isolated host ended all waits at once, also of writes that were a few milliseconds old.
- **Fix.** A gateway gives `unknown` for a write that can still reach the log no sooner than 500 ms after its arrival. That includes a forwarded write whose executor has changed.
- **Not chosen.** Dropping the write in the router does not recall a copy that TCP has already taken.
- **Test:** `test_write_that_waits_at_a_cut_off_host_does_not_replace_a_later_one[False]`.
- **Cost.** Such a client waits up to 500 ms longer before it can use another host.
