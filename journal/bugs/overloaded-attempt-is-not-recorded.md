# After a 503 with the result `unknown`, an undeclared retry replaced a newer setpoint

- **Found by** a model tester of the clients: 3 of 3 tries with 300 waiting reads.
- **Cause.** The HTTP server answered a request beyond the port's limit by itself, and recorded its id nowhere.
- **Fix.** Such a setpoint is authorised and parsed as usual, and both gateways record it as abandoned before the 503. The gateways' own notices are no longer refused.
- **Test:** `test_retry_of_a_request_beyond_the_limit_of_its_port_replaces_no_newer_setpoint`. `test_request_beyond_the_limit_gets_503_and_writes_nothing` demanded that the id have no row in the history; it now demands that its only rows are `abandoned`.
- **Cost.** That 503 takes a few cycles, and up to a second in a stall. The 512 connections of a port bound the work.
