# A burst of station setpoints ended all three hosts

- **Found by** a model tester of the limits: 4 of 4 bursts with the usual soft limit of 1,024 descriptors.
- **Cause.** `up` never raised that limit, and the router held up to 5,120 connections whatever it was. The next `open` of the log failed, which ends a host.
- **Fix.** `up` raises the soft limit, and every set of connections is a share of the limit: half of it in the router, a quarter for each port of a gateway, and an eighth for the gateway's own connections, which wait for their turn.
- **Wrong guess.** Bounding the router was not enough with a hard limit of 1,024. The gateways then could not store their attempts.
- **Test:** `test_burst_of_setpoints_ends_no_host`, with a soft and with a hard limit.
- **Cost.** With a hard limit below 2,048, a port has fewer than 512 connections.
