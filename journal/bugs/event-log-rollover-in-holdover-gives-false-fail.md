# Deleting an event log in a holdover gave a false fail

- **Found by** a model tester (area: limits): `down` failed `order` for clocks that were still slewing back.
- **Cause.** A log counted as ended with its `grandmaster_loss`, without the slew that follows.
- **Fix.** The log stays for an upper bound of the holdover, which adds up all known losses, because one can continue another's.
- **Cost.** Such logs are deleted later.
- **Test.** `ReplayLog.KeepsALossOfTheTimeSourceUntilTheClocksAreBack`.
