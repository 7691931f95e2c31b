# After a host was only cut off, `replay.toml` gave another digest

Found by a model that tested runs on several hosts.

## Symptom

archive1's host was cut off while it stored a record. The replay's digest differed.

## Cause

The host ended its nodes as soon as it lost the simulator, which completed writes that the replay's crash rolls back.

## Fix

A host keeps its nodes until the simulator returns or the next run is agreed, so the crash rolls its disks back too. The fix
is partial: a gateway's host that is cut off from the majority must stop its gateway, and still ends all its nodes to do so.

## Cost

None.

## Test

`tests/known_bugs/p3/replay-differs-after-partition/reproduce.py` passes. No test shows the remaining case.
