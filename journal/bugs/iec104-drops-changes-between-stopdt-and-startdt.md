# IEC 104 dropped the changes between STOPDT and STARTDT

- **Found by** a model that tested the server against the standard. The connection stayed open, and an alarm that came and went was never sent.
- **Cause.** A stop cleared the send queue, with any confirmations in it, and nothing was queued until the next start.
- **Fix.** A stop only suspends sending. The limit of 4,096 messages closes the connection, as at any other time.
- **Cost.** A connection that stays stopped is closed once that many are due. One that was never started queues nothing, so that a standby connection stays open.
- **Tests.** `test_changes_during_a_stopped_transfer_follow_its_start`, and `LinkTest.SendsAfterAStartWhatWasQueuedBeforeAndDuringTheStop`.
