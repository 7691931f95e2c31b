# A forged checkpoint loaded, and its run never ended

- **Found by** a model's fuzzer, in 5 of 3,500 patched checkpoints. A release build that forks for each patch found 13 in 9,000.
- **Symptom:** the restored run stayed in one segment, in the nodes' steps, the operators' requests or the physics.
- **Cause:** loading validated indices but no times. A timer, the next request or the physics' step far in the past was stepped until it had caught up.
- **Fix:** after loading, each node's timer, the next event and the physics must be within 64 cycles of the checkpoint's time, or for the first two later. The physics' own time must be below `kNever`. Of 12,000 patches, which include those 9,000, none now exceeds the timeout.
- **What is left:** the checksums have no key, so a forged checkpoint can still hold any other state that no run reaches. One of the patches ended the run with a violated invariant of a LAN.
- **Cost:** None.
- **Test:** `Checkpoint.RefusesASectionOfAnotherTime`.
