# Versions follow a free-running counter

## Problem

A version was at least 32 times the cycle of the controllers' clocks. After those were set back, a later setpoint could get a lower version, if
two of the unit's disks and both gateways' disks were lost in between. `leading-survivor-replaces-later-setpoint.md` has four fixes and the case that stayed open.

## Options

**Versions without any time,** as (generation, counter) in a register, were rejected on paper, because they lose setpoints that are kept today.
Let c1, c2 and c4 take A, and let c1, c2 and c3 take B. Between the two, restore every other disk, the gateways' too, to its first state. In the end restore c1 to c3 and the gateways to
their state after B, and let c4 return. No node that took one setpoint knew of the other, so without time every disk has the same bytes in the order A, B and in the order B, A.
Any rule picks the same setpoint in both, and is wrong in one. With time in the versions and correct clocks, both orders end right; `tests/system/test_leading_versions.py` runs them.
So time must stay as the tie-break, and the question is only where it comes from.

| Source | Fails when |
|---|---|
| The unit's clocks, as before | They step |
| The median of the unit's clocks, the gateway's clock and its counter | All synchronised clocks step, which is what a wrong grandmaster does |
| **The gateway's free-running counter, set once when two clocks agree, and passed on to a peer that boots** | Clocks are wrong while a gateway boots without a running peer |

Only the last was built, at first. The gateways exchange the error of their own clock, not a time, and only while their clocks agree, so a delayed frame cannot set a wrong time.

## What failed

- **The time of the assignment.** A request that had read its quorum before a pause then got a version from after it, and replaced a newer setpoint; two tests in
  `tests/control_protocol/setpoint_test.cpp` showed it. The version now has the time of the read. If the controllers' cycle lies within that round trip it is used, so runs without a clock error keep their versions.
- **I assumed that controllers only compare versions with each other.** They also compare them with their clock, to tell a new setpoint from a retry. With that clock ahead, a new version
  now looked old, the controller did not raise its missed version, and an earlier setpoint superseded it in the test with backups. The doubt no longer depends on that comparison.

## Second design: every node keeps the count

The gateways' counter left an expected failure: both gateways boot while clocks are wrong. I had written that no node can tell such a boot from one with right clocks.
That was false. The sensors and archives had run through the error, and their counters had the answer. The cause was that 2 of 724 nodes kept the count.

| Option | Fails when | Built |
|---|---|---|
| The lower of the gateway's and the unit's clock | All clocks are wrong, or one is behind. It only passes the expected failure | No |
| The median of all nodes' counters, weighted by uptime | Most nodes boot with wrong clocks, and again later. The first design survives that | No |
| Every node keeps the count, and the oldest count wins | Counts of equal age never merge, and a node that yields steps back | No |
| **Every node keeps the count, and the highest wins** | No node runs from one setpoint to the next | Yes |

The count needs to be monotonic, not right, so the maximum is enough, and a delayed frame is harmless: it is a lower bound. Heartbeats carry it in their Ethernet padding.
Announcements carry it too, at 8 bytes each, because a gateway must have it before its first request: it gets no reply from a controller before discovery.
A regular step does no work for it. The gateways' own exchange and its frame kind are gone.

Adding the transit time to every reading would let two clocks that differ by three cycles raise the count in each exchange, so only a node's first reading gets it.

## Third design: stamps of incarnations

The count left an expected failure. The whole plant boots with its clocks ahead and c3 down, and takes A. It boots again with four lost disks and c4 down, and takes B with a lower version.
If the controllers then restarted, c4's A returned, although the sensors and gateways had run since B and not since A.

| Option | Result |
|---|---|
| Drop a version that is ahead of the count | Passes the test, but stops working once the count has reached the version |
| Store the count's identity with each setpoint, and let the present count win | Loses setpoints with right clocks: a unit that boots behind a partition begins a count of its own, and can take the later setpoint in it |
| Every node with a disk stores the count | It would also keep B's version higher. But a stored count is behind by its period, and one that is stored ahead makes versions lead after every power loss. Storing it at each setpoint costs a sync on 400 disks. It fails if those disks are rolled back too |
| Each state says of each sensor whether it has restarted since the setpoint | Unsound. If one controller has heard a restart and another has not, their two answers order two setpoints of the same incarnation, without any lost disk |
| **A joiner names an incarnation that began after its setpoint, and a peer looks for it in the stamp of its own** | Built; the others were rejected on paper |

A *stamp* has a 32-bit hash of the incarnation of each sensor of the unit and of each gateway. It is written with the setpoint, at no further sync. The proof has two halves, and neither depends on the other's present view:

- A's stamp names incarnations that ran after A was assigned: those of the step's samples, and that of the writing gateway. So any other one that c4 hears after its own boot began after A.
- B's stamp names incarnations that began before B's request ended. That holds only for a stamp from the write of a new version, so a rejoin or a retry gives none, and the poll says whether its version is new.

The peer state keeps its size. A joiner's `regulator_cycle` is now a 32-bit distance, which leaves room for one hash in each cycle. The hashes take turns, so a comparison takes up to 22 cycles.
A start or an adoption waits for that only if two present versions differ, no holder of the higher one has heard a node that has run since its stamp, and a node of the lower one's stamp may still run.

**What failed.** The simulator derived incarnations from the seed and `first_cycle`, so a `run` on the disks of an earlier run could repeat them. A controller that had been down then held a stamp
of the "later" incarnation, and its older setpoint won without any lost disk. Incarnations now also depend on the stored versions, and a test fails without that.

The expected failure also required that B's version be higher. It still is not, and the checker reports that as `outside`. The test now requires that B stays in force, in 22 variants of the restart, which all failed before.

## What remains

A clock error changes the order of two versions only if **every** node that a gateway can reach lost power between the two setpoints, clocks were wrong at one of the boots, and two of the unit's
disks and both gateways' disks were lost as well. With stamps, the earlier setpoint A then returns only if A's gateway and all of the unit's sensors have restarted again, or are unreachable, when c4 boots.

### After a third power loss, no node can decide

"The four disks" are those of c1, c2 and both gateways. Times are in seconds.

| | First boot | The four disks then get | Second boot | The four disks then get |
|---|---|---|---|---|
| X | True time 0, clocks show 4. c3 is down. A is acknowledged | Their first state | True time 2, right clocks. c4 is down. B is acknowledged | |
| Y | True time 2, right clocks. c4 is down. B is acknowledged, and a backup is made | Their first state | True time 4, right clocks. c3 is down. A is acknowledged | The backup |

Each of the two boots has the same reachable disks, clock readings and requests in X and Y. At the third boot, at time 6, no node has any memory, and every disk has the same bytes in both.
`test_two_orders_of_two_setpoints_leave_the_same_disks_and_raise_an_alarm` runs both executions and compares the disks.
The later setpoint is B in X and A in Y, so any rule for that boot is wrong in one. This one is right in Y, which has no clock error.

Other nodes may have run since B. The same argument holds for them if they heard a silence that was long enough for a boot and a write. Let such a node S be cut off during A's boot in both executions. In Y it keeps running through that boot.
In X it sees the same silence after B, while the rest has no power. S has the same memory in both. No test runs this variant.

A design that wrote each setpoint to more disks would need more lost disks for the same pair, and no design escapes it.

### The unit says so

| At the third boot | X | Y | |
|---|---|---|---|
| Keep B | Right | Loses A, with right clocks | |
| Refuse to start | A synchronised machine is left without a regulator. If c4 returns later, B is already in force | The same | |
| Take A silently | Loses B | Right | Before |
| **Take A, and raise `setpoint_required` until the next setpoint** | Loses B, with an alarm | Right, with an alarm | Built |

A committed setpoint is in three stores. So if it replaces another one in a driving controller, or in two starting ones, disks have been lost, and that is the alarm's whole condition.
It is also raised where right clocks make the result right, because no node knows that they were. It is not raised if two of B's three stores are lost as well: the rest looks like one controller that missed A.
The condition is stored with the setpoint, so the alarm outlasts a restart.

### Decidable, but not decided

If c1 to c3 restart together after B, A also returns, with the alarm, in cases that the pair does not cover. Each has a test that is expected to fail:

- The stamped nodes restart in turns, with no instant at which all are down. A's stamp then shows a set of incarnations for which there was no time after B.
- Only B's gateway keeps running. A's stamp is no evidence on a gateway that did not write it.

A third case is fixed: the stamped nodes have kept running, but no controller reaches them when c4 boots. The comparison's cycles passed without evidence. They now count only
with samples, which a start needs anyway. It does not wait for a c4 that alone is cut off from the sensors and gateways, because that would keep the other three from starting.

Renewing B's stamp at each such restart was rejected on paper. A can have been taken beside a sensor that kept running, and B have returned from a backup. The renewed stamp would then supersede A, with right clocks.
To exclude that, c4 would have to compare its stamp with every incarnation that has linked one of B's stamps to the next.

The version store and the absent masks stay, because they keep versions ordered, and decide cases with a third boot. The tests that exercised them also run with a boot of the whole plant.

### Epochs and waiting

Both were considered on paper only, as designs without a clock.

| Design | Result |
|---|---|
| A quorum stores a new epoch at each start, and versions are (epoch, counter) | A's quorum is c1, c2 and c4, and B's is c1, c2 and c3. With c1 and c2 rolled back, B's quorum has no trace of A's epoch, and takes the same one. It is the design without time under "Options" |
| Every start waits for all four controllers | B's start would wait for c4, which orders the two. But a plant with one dead controller could not start after a power loss, and a station could not regulate until an operator acted. An operator's setpoint would again be taken without c4 |
| The sensors and archives store a lease on the count | It keeps B's version higher in these tests, and is the one design that does. It needs a sync on 240 disks in each period, and the pair above returns once those disks are rolled back too. It is a fix left to try, also for the two decidable cases |

**No controller or gateway can give B the higher version.** Take the execution X up to B's acknowledgement, and one in which the first boot's clocks were ahead by any other amount.
c1, c2 and the gateways have their first state in both, c3 was down during A, and c4 is down during B. So these nodes read the same disks and clocks in both, and assign B the same version,
whereas A's grows with the error without bound. `test_later_setpoint_has_lower_version.py` stays an expected failure.
