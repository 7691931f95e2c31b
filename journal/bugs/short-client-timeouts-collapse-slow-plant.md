# Many clients with short timeouts got no acknowledgement from a slow plant

- **Found by** a model that measured [failovers](../failover.md): 14 timely acknowledgements in seven minutes, with 200 clients, timeouts of 1.5 s and speed 0.03.
- **Cause.** A unit's queue of 128 outlasted the timeout, so the gateways served only requests whose clients had left.
- **Fix.** Once an HTTP client has left before its result, each write [sheds](../order-of-requests.md#writes-that-are-already-in-a-gateway) the queued ones that are 250 ms older. The same load got 298 acknowledgements in 6 s, instead of none.
- **Cost.** While that lasts, and for 10 s more, a client with a long timeout can get `timeout` for a queued write.
- **Test.** `test_queue_is_shed_once_a_client_has_given_up`, and `Setpoints.NoRequestOfALongQueueReplacesTheOneThatOvertakesIt`.
