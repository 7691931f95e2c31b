# Records without a working archive

## Problem

Only an archive reported outcomes, and only after syncing them. With both archives down, or both disks full, a record
stayed `pending` for the rest of the run, although ten nodes knew its trigger. The checker excused that. The second
checker did not, and found it with a 12 s run whose archives' disks filled before the trigger.

## Options

They were compared by reasoning; only the last was built.

- **An archive reports an outcome without syncing it.** That covers full disks, but not archives that are down.
- **A fixed timeout on the unit's nodes.** A healthy transfer lasts as long as `dump_rate_mbit_s` and the other triggers
  make it, so any fixed value reports false losses.
- **A credit counts as proof that an archive works.** Controllers get no credits, and an archive whose disk has failed
  can go on sending them.
- **Chosen: a timeout that an archive with a working disk renews, and the first option for an archive that is the last
  node to know a trigger.** An archive answers a trigger list only after the post-trigger interval, and once for the
  whole list, so the burst of announcements at a trigger gets no answers. Nothing is discarded: the sensors keep their
  spools, and the trigger is still announced.

## Details that needed care

- The table holds 24 triggers. If expired ones stayed in it, the 25th event of a permanent outage would get no outcome.
  They are evicted to a queue and return when an archive settles others. Peers do not adopt an expired trigger, or one
  that they have evicted; otherwise two nodes would evict and restore each other's triggers without end.
- A nearly full disk passes the 4 KiB test write and then fails again, so the archive counts all the steps with a
  failing disk, not consecutive ones.
- `not_archived` does not satisfy the clause `stalled`: an archive that returns must still collect the record.

## Related defects from campaigns

| Regression scenario | Cause | Fix |
|---|---|---|
| `retention_before_a_loss_is_reported` | Two newer losses were synced first, so retention erased an older one between its commit and its report | An outcome does not expire before it is synced |
| None: found by reading the retention rule after that | A trigger that arrived after newer records had superseded it was settled with no outcome | The archive reports `superseded` |
| `late_trigger_disarms_the_sensors` | Sensors near the threshold disarm at a new trigger. An isolated sensor's old trigger arrived on a slow ramp, and the real crossing went unrecorded | Only a trigger within the hold-off disarms |
| `sensors_accept_a_wrong_clock` | Only archives compared a proposing controller's clock with their own, so sensors accepted a trigger 7.6 s in the future | Sensors apply the same rule |
| `proposal_for_a_deleted_trigger` | Retention had deleted the trigger that covered an isolated controller's proposal, so an archive accepted a second one | An archive accepts no proposal that would expire at once |
| `isolated_sensor_triggers_too_late`, written to test the rings' reserve | The checker looked for a fault only at a record's own sensor | It accepts the loss if another sensor had a fault for the whole reserve. Proposals no longer back off, so a shorter outage loses nothing |

## Listing them in a running plant

`peerex records` read only the archives' index files, so with both archives down it listed nothing. These options were
compared by reasoning:

| Source of the list | Problem |
|---|---|
| Gateways subscribe to the trigger lists | 400 more senders share a gateway's receive queue at each trigger, and a list holds only 24 triggers |
| The sensors' status messages | They have room for 8 triggers, and an archive's own report is missed |
| The open history | Retention deletes it, and each run starts a new one |
| The simulator writes the reports to one more index file | Chosen. It costs the plant's network nothing |

An archive's outcome deletes the entry. Hiding it behind the archive's index would bring it back once retention had deleted the record.
