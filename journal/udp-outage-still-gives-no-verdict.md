# After an outage of the simulator host's outgoing UDP, `down` still gives `no_verdict` (open)

- **Found by** a model that tested the fix of `udp-outage-now-gives-no-verdict.md`. The last 4 to 7 ms of the run had `no_verdict` in 15 of 48 trials
  on a loaded machine, against 2 of 37 with a build from before `udp-blocked-gateway-stays-stale.md`. That difference is not explained.
- **Cause.** The simulator still receives datagrams, so it keeps its majority, and ends its run only when it learns of the next one.
  The racks learn of that at the same time, and close their step connections before the simulator's last cycles.
- **Test.** `test_run_that_is_replaced_because_its_simulator_cannot_send_datagrams_has_a_verdict` is expected to fail, and did in 10 of 10 trials.
