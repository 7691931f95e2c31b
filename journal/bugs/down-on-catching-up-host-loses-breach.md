# `down` on a host that was catching up lost a breach

- **Found by** a model that tested the hosts: the command said that only its host had stopped, all others exited, and the next run's `down` printed `pass`.
- **Cause.** Finished hosts did not wait for one without a replica. They stored the verdict as reported because their own processes were stopped.
- **Fix.** They wait for every live member that the stop names, for 30 s and three failure timeouts, and tell it the verdict, which it prints if it cannot finish. A verdict counts as reported only once a host with a waiting `down` says so, just before it exits.
- **Cost.** `down` takes as long as that catch-up, up to the limit. If the report of the delivery is lost, the next `down` reports the verdict again.
- **Test.** `test_down_waits_for_a_host_that_copies_a_checkpoint_and_reports_the_breach_once` and `test_breach_that_no_down_has_received_is_reported_by_the_next`.
