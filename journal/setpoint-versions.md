# Versions, retries and the store

These choices were made by reasoning about faults. The alternatives were not built.

**A version's time comes from the controllers.** The starting design used the gateway's clock. One write from a gateway
that is an hour fast would turn versions into a plain counter for an hour, and a slow gateway's writes would all have
expired on arrival. Driving controllers agree on the cycle, or they would have no fresh samples, so the median cycle of
the read quorum gives both the version and the lifespan. Gateways that are an hour off in opposite directions now order
their writes correctly (`GatewayClockDoesNotAffectTheOrder`).

**Gateways poll.** Pushing a reply after the sync would need pending requests and timers in each controller, and a
repair for each lost frame. A poll in each cycle keeps no such state. At 200 requests/s and 7 cycles each it adds at
most 7 frames a cycle to the plant's 600.

**The low-priority poll lead went from 400 to 350 µs.** At 400 the shortest round trip between gateway and controller
works out at 1.06 ms, so three of the 40 phases need 3 cycles for it instead of 2, twice in each request.

**Only a known first attempt is refused.** A gateway without a quorum cannot know whether the other gateway applied an
earlier attempt. The client says that an id is new; the default is that it may not be.

**The store is a snapshot in two slots.** A log writes less, but needs compaction and a record for a dropped version.
One 4 KiB slot holds 160 requests, which is only 0.8 s if one unit gets all of 200 requests/s. A retry therefore states
its age, and one that may have been evicted is `unknown` instead of being applied again.

**A unit with no copy of its setpoint waits for an operator.** Three of 2,500 random schedules wiped all four disks and
left no setpoint at any bridge. The unit rightly did not start on the plant file's value, but nothing could start it
afterwards, because only driving controllers answered. Four blank controllers now accept a write.
