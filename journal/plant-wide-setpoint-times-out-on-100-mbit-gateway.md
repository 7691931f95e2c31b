# One setpoint for all units timed out on a 100 Mbit/s gateway link (partly open)

- **Found by** a model that compared `peerex analyze` with runs.
- **Cause.** The gateway polled each unit in every cycle. The replies took 2.5 times the link's rate, and their backlog outgrew the timeouts.
- **Fix.** A unit's polling period grows with the queueing delay of its replies, and the timeouts of its requests grow by twice that delay.
  The reference plant with such links now acknowledges 20 simultaneous requests for each unit.
- **Still open.** The polls before the first delayed reply are not limited. With 8 ids for each of 4 units on 10 Mbit/s, which `analyze` accepts,
  most requests still time out.
- **Cost.** On a congested path, each phase of a request can take 22 cycles longer to give `unknown`.
- **Test.** `tests/system/test_poll_congestion.py`, with an expected failure for the open case.
