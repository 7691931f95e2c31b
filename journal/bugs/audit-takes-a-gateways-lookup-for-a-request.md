# The independent check took a gateway's lookup for a client's request

- **Found by** the model that fixed the station's target, as a failure of `test_promises_hold_for_real_clients` in 1 of 10 runs. On a loaded machine I got 6 of 24. It had failed once before, for no known cause.
- **How it showed.** `not_acknowledged` about 200 ms into the run after the kill, for an id that no client had sent in that run.
- **Cause.** A gateway closes a stored attempt with a notice and a declared retry, which must expire. The program's checker knows that lookup, but the export does not show that an attempt was declared.
  [Storing late attempts](attempt-read-after-pause-lets-retry-revert.md) made lookups frequent.
- **Fix,** in the test. It reads the declarations from `replay.toml`. A lookup is a declared retry of an id without a version, after a notice at the same gateway, and is owed no acknowledgement.
  A client's retry may expire after an expired lookup only if the clients' record shows another acknowledgement since its first attempt.
- The notice `expired` has since replaced those lookups, so this rule and its test are gone.
- **Cost.** None in the product.
