# The state of nodes in a checkpoint

**Problem.** A checkpoint needs the memory of five types of node, in about 45 classes. The likely defect is a forgotten field, and
the input is untrusted.

## Decisions

- **Construct with an empty disk, then load.** A constructor reads the disk, and the disk at the checkpoint is not the one that the node booted
  from. Everything that a constructor derives from the disk is therefore state, such as `has_unreadable_file_`.
- **Sample memory.** A sensor reserves a ring and eight captures, which share blocks of 2,048 samples. Only the written samples of the ring are saved, and
  of a capture only the blocks that the ring no longer has. Blocks that only several captures share are saved once for each. That needs a storm of
  triggers, and the pool has room for it, so no table of blocks was built.
- **Row buffers keep their identity.** The first plan was to let the host copy the data of each pending write. But a write from buffer memory takes no
  space in the storage queue's arena, and a copy does. The restored queue could then refuse a request that the original accepted. So the pool saves its
  free list by index and repeats its allocations, the host puts pending data back at the same address, and a receive window saves only its received chunks.
- **The control laws have no state.** Exciters, stabilisers, filters and plug-ins hold constants, and all their memory is in `RegulatorState`.
- **Validation covers addresses, not plausibility.** Loading checks what indexes memory, bounds a loop or names a file, and rebuilds pointers from keys. It accepts
  any value of a counter. The queue's pending requests are in another part of the section, so a completion without a request is an invariant at the step.

## Finding forgotten fields

| Test | What it does | Result |
|---|---|---|
| `NodeState` | Replaces each node by a loaded copy before one step in 60, on 24 schedules | Passed at its first run. Without `SendWindow::sent_steps_` it fails at the first schedule, and names the sensor |
| `campaign --restore-interval 1` | A child process saves at a random instant, and its parent continues | 2,000 schedules each of the seeds 350117 and 350218: no difference |

The first makes thousands of reloads in a run and the second one, but only the second covers the simulator. A restored run costs about one more run, so
the default of one in 21 should add 5% to a campaign; that was not timed. Forking at the instant would be cheaper, but the child would inherit exactly the memory that a
checkpoint might lack.

## Fuzzing

Random bytes end at the first length, and a valid state is too large for a mutator. Both fuzzers therefore read a list of patches to valid states of a busy plant.

Their first finding needed no patch. Clang 16 caches `std::is_default_constructible` as false for a nested class with member initialisers, so its
build refused valid states that GCC's accepted. The archive now tests the expression itself.

With `PEEREX_FUZZ_STEPS` a loaded state is also run. About 20,000 patched node states found link indices of `ReplyLoad` that were saved although they are constants. After that fix, 26,000 more found nothing.
About 3,500 patched checkpoints found no invalid access, but 5 loaded and then exceeded the timeout in the scheduler or the physics, with [a forged time](bugs/forged-checkpoint-time-never-ends.md).
The sanitizers allow only about 25 node states and 4 checkpoints a second on a loaded core, so this is a shallow search.
