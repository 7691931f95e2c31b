# `down` hung while a rack's link dropped even small segments

Found by a model that tested the fix in `mtu-black-hole-blocks-session.md`.

## Symptom

The plant continued without the rack, but `down` never returned.

## Cause

At the end of a run the simulator waits for each live peer to acknowledge its messages. The rack's heartbeats kept it live.

## Fix

That wait also ends once the connection has been replaced five times in quick succession.

## Cost

None.

## Test

None in the project. The tester's script, which needs root and a packet filter, showed the bug in 5 of 5 runs and passed its one
run after the fix. Two attempts with the tests' proxy timed out with and without the fix, for a reason that was not found.
