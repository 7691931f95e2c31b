# A host that missed a restore erased a recorded breach

Found by a model that tested runs on several hosts.

## Symptom

Four of five hosts were restored from copies and recorded a breach. The fifth returned, and `down` printed `pass`.

## Cause

The higher version replaced the other branch of the agreement.

## Fix

Restored copies wait for the fifth host (`old-disk-rolls-back-six-hosts.md`). For snapshots, two states that give one run
number to different processes are never merged, and the minority exits with 2. Branches that are over 64 runs apart are not
detected.

## Cost

None.

## Test

`Takeover.StatesWithDifferentOwnersOfOneRunHaveDiverged`.
