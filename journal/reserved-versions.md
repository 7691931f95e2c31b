# Five ways for a second version to replace the acknowledged one

## Problem

Writing down the dispute rules for `spec/table.pml` raised five doubts. Each became a scenario that breached
`retry_changed_version` or `unrequested_setpoint` on the real nodes, and is now in `tests/campaign/regressions`. The
campaigns had found none of them. Spin itself pointed to the third; the others came from asking what the model may assume,
and each has a broken variant that Spin refutes.

| Scenario | Cause | Fix |
|---|---|---|
| `confirmation_before_sync` | An entry was confirmed, and applied, when three tables had it in memory. A power loss undid one of them, the lower version was acknowledged, and the confirmed one returned | The gateway releases a contended write after three synced entries. Confirmation is gone |
| `provisional_entry_outlasts_a_dispute` | A wiped controller with the losing entry was heard but did not hear the holder, so it never took the lower version, and counted after 10 cycles | A provisional entry never counts against a lower one |
| `provisional_entry_survives_a_restart` | Every stored entry counted as established | The store marks provisional entries |
| `retry_applied_before_its_entry` | A retry missed the only entry and was applied at once by an unheard controller. The entry then spread, and the retry acknowledged it | Every retry is contended |
| `overtaken_attempt_is_forgotten` | The same, for a first attempt that waited in a paused gateway until the controllers had forgotten its retry's polls | A first attempt is contended if its read ends after 5 cycles |

An entry also no longer turns provisional again when a third peer appears after its controller has voted for it.

## Options

Only the chosen ones were built.

| Option | Why it lost |
|---|---|
| Confirm by digests, with a bit for "my table is synced" | A busy unit with a slow disk has no cycle in which three whole tables are synced. The gateway counts one entry at a time |
| Leave provisional entries out of the store | The model passed with it. But two controllers that are wiped in turn and then restart would forget ids which they keep today |
| A setpoint never overwrites its request's entry | The tables stay right, but the unacknowledged version is still in force over newer requests |
| Reserve every version | 4 more cycles for every request |

## Measured

Generated runs of 5 s with one unit and 12 episodes each. An episode has two attempts of one request, 0 to 2 or 53 to 65 ms
apart, another request, two later retries, partial cuts of gateways and controllers, and up to five restarts of which at
most one loses a disk. The changes were measured together; each scenario above shows one of them alone.

| Code | Runs | Runs with a safety breach of `setpoint` | Acknowledged of 36,000 attempts |
|---|---|---|---|
| Before | 600 | 11 | 29,850 |
| After, with the new start rules too | The same 600 | 1 | 29,757 |
| After | 3,400 others | 0 | |

| Attempt, without a fault during it | Before | After |
|---|---|---|
| First | 7.1 ms | 7.1 ms |
| Retry of an acknowledged request | 4.1 ms | 4.1 ms |
| Two at once | 9.1 ms | 11.1 ms |
| Retry that no table knows | 7.1 ms | 11.1 ms |

The acknowledgement times under load in `docs/control-protocol.md` are the same before and after, to 0.01 ms.

## What remains

In the one failing run, three controllers had synced the higher version and two had applied it. One lost its disk while
another was unheard. The three that remained held one entry of each version and a provisional copy, which looks the same
if the lower version was the reserved one, so the lower won and was acknowledged. Confirmation used to save the higher
version in some such cases, if its holder had not restarted. Waiting for the fourth controller would save it always, but
three healthy controllers must acknowledge.

The 5 cycles are an argument, not a model's result: a controller needs longer to restart and answer, and a gateway to
restart and poll.
