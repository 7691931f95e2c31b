# A host that froze in a checkpoint saved none for many times that long

- **Found by** a model tester (several hosts).
- **How it showed.** After a freeze of 20 s, there was none in 68 s.
- **Cause.** The interval is a multiple of the last checkpoint's measured time, which includes any freeze, and had no upper limit.
- **Fix.** It is at most 60 s on a host of a running plant, and 10 minutes in any other run.
- **Cost.** None, unless a checkpoint stalls the plant for over 1.2 s, or 12 s.
- **Test.** `CheckpointInterval.FollowsTheLastCheckpointUpToItsLimit`.
