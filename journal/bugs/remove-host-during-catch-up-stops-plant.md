# `remove-host` during another host's catch-up stopped the plant

- **Found by** a model that tested the hosts: the plant stood still until `declare-lost`, although all three hosts ran.
- **Cause.** The joint rule needed the host that was catching up, and that host needed a majority of current hosts under the same rule.
- **Fix.** Each step of a change needs a majority of hosts that have caught up and have the present run.
- **Cost.** The removal waits for that host.
- **Test.** `test_removal_waits_for_a_host_that_the_next_majority_needs` and `PlantSimulation`.
