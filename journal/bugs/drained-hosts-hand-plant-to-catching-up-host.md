# Drained hosts handed the plant to a host that was catching up

- **Found by** a model that tested the hosts: no request was answered for 4 to 8 s, during over 100 handovers.
- **Cause.** Two rules chose the executor. One put the drain before readiness, and the other ignored drains.
- **Fix.** One ranking, with readiness first; see [executor-choice.md](../executor-choice.md). The tester's case then had 1 to 4 handovers and a longest wait of 0.6 s.
- **Cost.** `drain` waits until the successor is at most 1,000 cycles behind.
- **Test.** `test_drained_executor_keeps_the_plant_until_the_returning_host_is_ready`, `PlantSimulation`, and the bound on epochs in every test of `distributed_plant.py`.
