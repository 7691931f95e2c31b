# A returning host could not catch up with a large log

- **Found by** a model tester (the limits).
- **How it showed.** With 76 MiB of log, a restarted host never got it, and the next failover stood still for ever.
- **Cause.** A replica sent all missing entries as one message, and a session refuses one over 64 MiB.
- **Fix.** A message has about 256 KiB of entries. The receiver collects the parts in memory and requests each next one, so at most one is in flight. It adopts them in one step, as before: a prefix of a later epoch's log can lack committed entries, so storing each part would be unsafe. A part is repeated at most once a second. The executor puts at most 1 MiB of requests into one entry.
- **Cost.** One round trip for each 256 KiB, which was the session's window already.
- **Test.** `ReplicationTest.LogAboveTheLimitOfAMessageReachesAReturningHost`, `ReplicatedLog.ReturningHostGetsALargeLogInPartsAndTakesItOver`, and the seeded simulation with three entries in a message.
