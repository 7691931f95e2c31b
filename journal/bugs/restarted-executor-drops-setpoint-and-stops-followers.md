# An executor whose replica restarted skipped a committed setpoint

- **Found by** a model that followed the leads of a design review: quorum reads went back, and both healthy followers exited.
- **Cause.** The restart only asked for a new epoch. Without a majority the old one lasted, a second sequencer began at the commit, and the replica computed past its own uncommitted entry. An input for a past cycle was dropped silently.
- **Fix.** A restart ends the epoch in the log at once. A replica that reads any input for a cycle that it has passed starts again from a checkpoint.
- **Cost.** None measured.
- **Test.** `RestartEndsTheEpochAtOnceAlthoughNoMajorityCanAgreeOnTheNext`.
