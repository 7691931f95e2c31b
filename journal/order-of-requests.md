# When a waiting request is too late

## Problem

A Modbus write has no id. Its client gives up after about 500 ms and writes again, perhaps through another host, and the first write must then not win. One machine decides that when it injects
a write: it is dropped if another for its unit arrived 250 ms later. On several hosts, testers showed three ways round that rule: [a wait for the log](bugs/timed-out-write-replaces-newer-acknowledged-setpoint.md),
[a new executor](bugs/handover-revives-superseded-write.md), and [a host that answers early](bugs/answered-write-returns-after-cut-and-reverts.md).

## Options

None has a measurable cost in normal operation, so they were compared by the cases that they cover, and only the last was built.

| Option | Gap |
|---|---|
| Each replica compares the writes of one cycle | The two writes can be one cycle apart. My test without a waiting read shows that case on 8012e8ca |
| Give the later write the cycle of the earlier one | Requests in between already have later cycles, and a host's requests must keep their order |
| A replicated table of each unit's newest arrival | Arrivals are in the executor's monotonic clock. The table would need a logged offset for each epoch, which is unknown after a reboot |
| A new epoch expires every write that is 250 ms old | Each slow handover would refuse writes to units that nobody else has written |
| The sequencer keeps deciding until the plant may compute the write's cycle, and logs the expiry for that cycle | Chosen |

## The choice

`RequestExpiry` is the only rule, for one machine and for hosts. Replicas only obey what is logged, so they need no clock. The expiry precedes the later write in the log, so no successor has the one without the other.
Across epochs, the time at which a replica executed a write is an upper bound on its arrival, in that replica's own clock. That errs only towards refusing, and by no more than the replica's lag.

My first version always expired the earlier write, which [refused nearly all writes on a slow log](bugs/slow-log-refuses-all-steady-writes.md). Now it expires only in a stall. Otherwise the later write gets a cycle up to 40 later.
That gap alone would not do: after a stall, a burst can keep the earlier write in its gateway's queue for longer. [Expiring a long queue](bugs/second-stall-lets-timed-out-writes-revert.md) closed that, but [refused most frequent writes](bugs/slow-log-refuses-frequent-writes.md). The next section replaces it.

The rule assumes that no client moves on within 250 ms. So a gateway must not end such a wait sooner itself.

## Writes that are already in a gateway

A gateway counts only cycles. In a slow plant, or after a stall, it can give a write its version long after the client has left and written through the other gateway.
That one cause lay behind [a pause below speed 0.01](bugs/write-paused-after-injection-reverts-setpoint.md), the long queue above, and [a collapse under load](bugs/short-client-timeouts-collapse-slow-plant.md). Only the last option was built.

| Option | Gap |
|---|---|
| Hold the later write until the earlier has its reply | A reply takes 20 cycles. Below speed 0.08 that is over 250 ms, so steady writes would queue without end |
| Give every write the version of its arrival | A gateway cannot tell a later arrival's version from one that leads plant time, and every history would change |
| End the earlier write | Below speed 0.02 a read takes over 250 ms, so two alternating clients would end each other's writes for ever |
| Cap the earlier write's version at the cycle before the later one's injection | Chosen. It ends only if the unit already has a higher version |

`PendingWrites` follows the unanswered writes from the gateways' steps and compares the logged arrival times, so every replica injects the same notices, and a replay has them as events.
One queue gives versions in the order of arrival, so only a write in another queue gets a notice. A plant at speed 1 answers within 250 ms, and has none.

The same notice can also shed a write that is still queued. Doing that always would refuse a backlog whose clients are still waiting, and shedding at the age of 1 s would leave each reply too late for a timeout of 1.5 s.
So it begins when an HTTP client has closed its connection before the reply, and ends 10 s after the last shed write.

Three hosts ran two units at speed 0.03, and 100 clients wrote through all gateways: for 25 s with a timeout of 30 s, and then for 20 s with 0.5, 1.5 or 30 s. Each build ran once, on a busy machine.

| | Acknowledged, and `timeout`, in the first 25 s | Acknowledged in the last 20 s | Pairs in which a write sent over 330 ms later has the lower version |
|---|---|---|---|
| Without notices | 1,570; 0 | 575 | 4,112 |
| With notices | 1,513; 271 | 1,008 | 0 |

So the cost is that an overloaded unit now refuses some writes whose clients would have waited. With 30 clients, and with 12 at speed 0.01, none was refused.

## What remains

The cap relies on the two gateways' steady clocks agreeing to within the two or three cycles that a read takes.
