# A load that slowed all hosts drained two of three for good

- **Found by** a model that tested on separate machines: 40 units with a dump and 200 setpoints a second drained two hosts within 45 s.
- **Cause.** The executor compared its speed with the run's best, which had a lighter load, and stored the same mark as an operator's `drain`.
- **Fix.** A follower judges, and discounts the growth of its own time for the same cycles. The mark is a separate one, which ends after the host has kept up for 20 s. See [executor-choice.md](../executor-choice.md).
- **Cost.** The agreed state has the further member `slow_hosts`. A load that only the executor has can still cause one needless handover. A drain that release 0.4.0 has stored looks like an operator's, and needs `drain --undo`.
- **Test.** `LoadThatSlowsTheFollowerTooIsNotHeldAgainstTheExecutor` and `test_plant_leaves_a_lastingly_slow_host`.
