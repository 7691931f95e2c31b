# One table for all triggers

## Problem

In an island of 40 slipping units, with both archives wiped every second, 108 voltage excursions had no trigger. A node's table held 24
triggers. Further events waited in a second queue, and expired triggers in a third. The checker excused a missing trigger while it
estimated the table to be full, from the time of each record's first outcome plus 2,000 cycles. But a trigger leaves the table only when
the node *hears* of the outcomes, and the archives had lost them first. That estimate had already been raised once, from 300.

| Option | Result |
|---|---|
| A better estimate | It would have to model the protocol, and widens an allowance. Not built |
| Excuse events while `capacity_exceeded` is active | The node would excuse itself. Not built |
| **One table of 4,096; only the announcement is limited to 24** | Every event is a trigger at once. Both queues and the checker's allowance are gone |

An announcement has the newest 12 triggers, which the unit needs for agreement, and the oldest unsettled ones, which the archives
collect first. With up to 24 triggers the frames are as before, and so is the mission's digest. A node keeps 128 settled triggers: one that
forgot them at once would adopt them again from a peer that had not heard yet.

## A copy that was never repaired

Another run had an archive without a record that the other held. A sensor's disk had failed to remove a released spool, and
the sensor offered it again after a restart. The archive, which had the record as lost, dropped what it knew of the other archive's entry in
order to ask the sensor first. The sensor freed the record before its turn came, and the other archive's entry never changed, so it was never
sent again. The first guess, repairs starved by a storm of triggers, was wrong. The entry is now kept, and a flag gives the sensor its turn.
The only other code that drops such an entry schedules a new reading of the whole catalog.

## An archive that never caught up

The next campaign had healthy sensors of 40 slipping units report records `not_archived`. After a restart an archive ignores triggers until
it has read the other's catalog to an empty page. It read one page of 22 entries in each round trip, about 4 entries a cycle, and the storm
changed 5. The same would have kept both archives deaf for a minute after a restart with full catalogs. The first guess, replies lost in a full
queue, was wrong: a trace showed that the archives handled no announcement at all.

A query now gets up to 16 pages, a page that is not full ends the catch-up, and an archive confirms triggers meanwhile. In that run the
complete records rose from 2,318 to 3,981.
