# A lost host's report made a healthy follower diverge

- **Found by** a model that tested the hosts: when a declared host's link returned, a follower exited with another state than the executor.
- **Cause.** A follower computed up to the greatest progress in any report, even one from a lost branch of the log.
- **Fix.** A report names the executor, with its random incarnation, that its host's log last agreed with. Progress, and the news of a later run, count only if that is the receiver's too.
- **Cost.** After a change of the executor, a follower continues up to 20 ms later.
- **Test.** `HostMonitorTest.IgnoresTheProgressOfAnotherBranchAndAllOfAnotherPlant`.
