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
That gap alone would not do: after a stall, a burst can keep the earlier write in its gateway's queue for longer. So [a long queue expires](bugs/second-stall-lets-timed-out-writes-revert.md) in any case.

The rule assumes that no client moves on within 250 ms. So a gateway must not end such a wait sooner itself.

## What remains

A write that was injected just before a stall gets its version a few cycles later. If its gateway is slower than the other by more cycles than separate the two injections, it can still get the higher version.
That needs a stall together with a delayed or congested gateway, and was not reproduced.
