# A cascade passes shortly before an overvoltage trip

**Open.** No fix was tried.

- **Found by** the model that tested the last fixes of volumes, backups and waiting writes. Two stations with one reactive power setpoint pass at 6,000 ms, and a unit trips at 6,498 ms. 0.4.0 does the same.
- **Cause,** by reading. [The fix for healthy cascades](healthy-cascade-stays-undecided.md) skips the equilibrium's pickups as well as its error.
- **Possible fix.** Skip only the error, or use the cascade's load flow.
- **Test,** expected to fail: `test_cascade_passes_before_overvoltage_trip.py` in `tests/known_bugs`.
