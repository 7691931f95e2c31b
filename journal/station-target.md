# The station's target has a version of its own

## The problem

The target of joint control was computed from the units' present setpoints, and a station request was one independent request for each unit. Model testers lost acknowledged targets
in five ways (`bugs/station-*.md`, `bugs/*-station-id-*.md`). An IEC 104 execution compared a version and wrote later, so two of them could both be confirmed.

## Where the target lives

Only the chosen option was built; the others were rejected on paper.

| Option | Result |
|---|---|
| A setpoint for one unit is sent to all units in joint control | A partial request, or two that win in different units, still reverts when a unit leaves |
| Gateways write the newest target into lagging units' setpoints | That write races with a unit's own request to leave, and can replace it |
| One register for the station, on one unit's controllers or on the gateways | One unit's loss stops joint control, or two disks hold what four per unit should |
| **The maximum of all joint setpoints, stored by every controller that hears of it** | Chosen. It only rises, so statuses and orders can spread it in any order. The unit that sets it syncs it with the setpoint, before the acknowledgement |

The status has the target only once there is one, so a plant without joint control sends the same bytes as before.

## How a retry is fenced

`off` must leave a trace in the units that it skips. A binding does that with no new message: replies already carry the highest bound version, and bindings already survive lost disks.
A target that was set through another unit is known only from that unit, so a retry without a binding waits for a new status of every unit.

A lookup of the id in all units from the front end, before the write, was rejected: it delays the record of the id, and in a slow plant it outlasts the request's expiry.
So the gateway's step links the parts. A station request therefore still has one control connection and one id record for each unit.

## An atomic comparison

| Option | Result |
|---|---|
| All executions of one version share a request id | It excludes no HTTP or Modbus write, and a bound but unwritten id blocks that version for ever |
| The execution takes the lowest possible version, so that concurrent writes come after it | Its version is then below the recorded time of an earlier `unknown` attempt, whose retry would replace it |
| Controllers apply the write only on their present version | A concurrent write with a lower version is then overtaken and still acknowledged |
| **Bind, wait out the timeouts of earlier readers, compare again** | Chosen. It changes nothing for other requests, and costs an execution about 200 cycles instead of 20 |

## Wrong guesses

- The first binding of a skip had the plain content hash. After the unit's next setpoint, a retry of the skipped request was then `acknowledged`. The hash is now complemented.
- "A higher version implies the lower ones" is false for the target: a joint write that the unit's concurrent voltage setpoint overtakes sets none. It is now `request_id_expired`.
- Versions of different units can be equal. One of 400 campaign runs failed because the checker broke that tie differently from the gateways. All now use `raise_station_target()`.

## The test of the kind

`tests/audit/test_station_record.py` mixes station and unit requests, retries and reused ids under cuts, and checks each unit's setpoint and the target as registers.
All three of its seeds fail on release 0.4.0. With the fix, 40 further seeds with 2,107 requests gave no violation.

## When a setpoint becomes the target

The first design raised the target with each stored setpoint. A model tester showed that a controller which later discards its setpoint kept that target, and spread it.
Only the chosen option was built.

| Option | Result |
|---|---|
| Lower the target when the setpoint is discarded | A gateway can have heard it already, and a second field would have to be stored |
| Raise it with the commit mark | A setpoint that the next one replaces at once is acknowledged without a mark |
| Raise it with one witness | One controller and one bridge that are cut off together would set it |
| **Raise it once three controllers have the setpoint, or a run of witnesses** | Chosen. That is one cycle after the write. Until then the stored setpoint is its durable copy |

By reading, a cut-off controller with a run of its own bridges still sets it; in four such runs, release 0.4.0 moved the bus in the same way. Ruling that out would leave a unit with two controllers without its target.
