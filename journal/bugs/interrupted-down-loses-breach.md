# A `down` that was interrupted while the hosts waited for a peer lost the run's breach

- **Found by** the model that tested [the wait for a host that catches up](down-on-catching-up-host-loses-breach.md).
- **Cause.** The verdict counted as reported if the host had ever received a `down`.
- **Fix.** That command must still be connected when the wait ends. My first version took the invalid descriptor of a logged request for a connection, which the test showed.
- **Test:** `test_breach_of_an_interrupted_down_is_reported_by_the_next`.
- **Cost.** None known; not timed.
