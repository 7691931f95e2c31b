# Alarm changes are lost with all their copies (open)

- **Found by** a model that read the manual's limits against the promises. A change is lost if every node loses power just after it, or if both gateways' disks are
  replaced in quick succession after its observers have restarted.
- **Cause.** A change exists in its observer's memory and on the two gateways' disks. Each case destroys all three.
- **Partial fix for the power loss.** All but the path alarms are synced at once. A model first reverted this for its cost, and a second one objected that it works.

  | | Lost if the power fails within | 3 s of a chattering alarm, 4 units, in four alternating runs | `fdatasync` calls |
  |---|---|---|---|
  | Write-back of 50 ms | 46 to 52 ms | 0.40 to 0.52 s | 196 |
  | None | 3 to 4 ms | 0.58 to 0.70 s | 322 to 332 |

  A change that is queued behind a write of path alarms still waits for that one's 50 ms.
- **Cost.** A deterministic plant waits for a real sync that is due, so each alarm change now stops it for one. In one pair of simultaneous runs on a busy machine,
  the mission took 73 s before and 68 s after, which shows no large cost but cannot resolve a small one.
- **No fix removes the rest.** A detection is on no disk until one transit and one sync later, and the condition can have ended when the power returns. Showing an alarm
  only after its sync would make what was seen durable, but a stalled disk would then hide every alarm from the operator. No client is told that a change is saved.
- **The replaced disks.** Until the first gateway has copied the log, the second disk has the only copy, and no protocol keeps it from being removed. The first gateway
  reports `stale` until then. A third copy on the archives would move the loss to one more disk.
- **Tests.** `tests/system/test_alarm_durability.py` has each case as an expected failure, and with a longer interval as a passing test: 6 ms for the power loss.
