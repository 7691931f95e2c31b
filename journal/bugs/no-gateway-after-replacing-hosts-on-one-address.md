# After `remove-host` among hosts with one address, nobody served that host's gateway

- **Found by** a model tester (several hosts).
- **How it showed.** After two removals, three healthy hosts ran the plant and no gateway answered.
- **Cause.** The gateway was given to another host, but only a replica that starts opens ports.
- **Fix.** That host reserves the ports as soon as they are free, and restarts its replica. A failed reservation no longer keeps some of a gateway's ports.
- **Cost.** That host repeats the plant time since its last checkpoint. Hosts with addresses of their own serve both gateways already.
- **Test.** `test_gateway_of_a_removed_host_moves_to_another_with_its_address`.
