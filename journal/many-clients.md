# 200 clients

**Problem.** Five hosts with 4 units, and 200 HTTP clients that each sent a setpoint every 100 ms: over 40% of the attempts through one gateway ended in a closed
connection, and once the verdict was "breached within the premise: setpoint", without a fault.

## The closed connections

Reproduced on loopback: 5,597 of 12,504 attempts. For each connection beyond 128, the server closed the one that had been idle longest. Under load none
is idle, so it closed one with a request in progress, whose client reconnected and displaced the next.

| Option | |
|---|---|
| Only raise the limit | The same failure at a higher number |
| Answer 503 on each connection beyond the limit | Idle connections would lock clients out, and Modbus pollers have no idle timeout |
| Limit requests and connections separately | Chosen |

A port serves 256 requests at once, so that both gateways together stay within the 512 calls that a host relays to the simulator. A further request is read in full
and answered. At 512 connections each response ends its connection, and a new client waits in the listen queue. Only a connection that has been idle for 1 s is closed for it.
The same load then had no closed connection in 7,991 attempts.

`overloaded` from a unit's queue of 128 stays 504 for a request with an id. Programs read 503 with `refused` as "never applied", and another attempt with that id may still be.

## The verdict

Five runs of the load passed, and so did 80 generated scenarios with bursts and with up to 16,000 requests a second. The guesses that failed were competing ballots of the two gateways,
and the checker's count of the queue behind `overloaded`. All these runs ended after the load had.

A full queue of 128 writes takes 200 cycles. The checker accepted an acknowledgement after any time, but called a request without a reply after 100 cycles a breach. So the verdict depended on
where the evidence ended: 128 writes at 20 ms passed in a run of 400 ms and failed in one of 140 ms. `down` under load reproduced the failure on five hosts, and each periodic check of
a running plant ends its evidence in the same way. The plant was right, and the checker was wrong.
